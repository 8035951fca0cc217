package io.nereid.replication;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between this module's messages and state, and MicroRaft's. */
final class MicroRaftModel {
  static final String GROUP_ID = "zone";

  /** A replica, as MicroRaft names it. */
  record Endpoint(NodeId node) implements RaftEndpoint {
    @Override
    public Object getId() {
      return node;
    }
  }

  /** An entry's operation. It gives its command to the store, so that MicroRaft retains none. */
  static final class Operation {
    private Bytes command;

    Operation(Bytes command) {
      this.command = command;
    }

    Bytes takeCommand() {
      Bytes taken = command;
      command = Bytes.EMPTY;
      return taken;
    }
  }

  private final RaftModelFactory factory;

  MicroRaftModel(RaftModelFactory factory) {
    this.factory = factory;
  }

  static @Nullable NodeId toNode(@Nullable RaftEndpoint endpoint) {
    return endpoint == null ? null : ((Endpoint) endpoint).node();
  }

  /** Presents the committed part of {@code store} as a snapshot without chunks. */
  RestoredRaftState toRestoredState(NodeId localNode, LogStore store) {
    List<RaftEndpoint> endpoints =
        NodeId.listReplicas(localNode.zone()).stream().<RaftEndpoint>map(Endpoint::new).toList();
    RaftGroupMembersView members =
        factory
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(endpoints)
            .setVotingMembers(endpoints)
            .build();
    LogPosition committed = store.getPosition(store.getCommitIndex());
    SnapshotEntry snapshot =
        factory
            .createSnapshotEntryBuilder()
            .setIndex(committed.index())
            .setTerm(committed.term())
            .setSnapshotChunks(List.of())
            .setGroupMembersView(members)
            .build();
    List<LogEntry> entries = new ArrayList<>();
    for (long index = committed.index() + 1; index <= store.getLastIndex(); index++) {
      entries.add(toLogEntry(index, store.getPosition(index).term(), Bytes.EMPTY));
    }
    NodeId votedFor = store.getVotedFor();
    return new RestoredRaftState(
        factory
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Endpoint(localNode))
            .setVoting(true)
            .build(),
        members,
        factory
            .createRaftTermPersistentStateBuilder()
            .setTerm(store.getTerm())
            .setVotedFor(votedFor == null ? null : new Endpoint(votedFor))
            .build(),
        snapshot,
        entries);
  }

  RaftMessage toRaftMessage(NodeId peer, Message message) {
    Endpoint sender = new Endpoint(peer);
    return switch (message) {
      case Message.RequestVote(var kind, int term, var last)
          when kind == Message.VoteKind.PRE_VOTE ->
          factory
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(last.term())
              .setLastLogIndex(last.index())
              .build();
      case Message.RequestVote(var kind, int term, var last) ->
          factory
              .createVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(last.term())
              .setLastLogIndex(last.index())
              .setSticky(kind == Message.VoteKind.ELECTION)
              .build();
      case Message.Vote vote when vote.preVote() ->
          factory
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(vote.term())
              .setGranted(vote.granted())
              .build();
      case Message.Vote vote ->
          factory
              .createVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(vote.term())
              .setGranted(vote.granted())
              .build();
      case Message.TimeoutNow(int term, var last) ->
          factory
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(last.term())
              .setLastLogIndex(last.index())
              .build();
      case Message.Append append ->
          factory
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(append.term())
              .setPreviousLogTerm(append.previous().term())
              .setPreviousLogIndex(append.previous().index())
              .setCommitIndex(append.commitIndex())
              .setLogEntries(toLogEntries(append))
              .build();
      case Message.Ack(int term, long index) ->
          factory
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(index)
              .build();
      default -> throw new IllegalArgumentException("MicroRaft has no message for " + message);
    };
  }

  /** Returns the equivalent of {@code message} if it belongs to an election. */
  static @Nullable Message toElectionMessage(RaftMessage message) {
    int term = message.getTerm();
    return switch (message) {
      case PreVoteRequest request ->
          new Message.RequestVote(
              Message.VoteKind.PRE_VOTE,
              term,
              new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
      case VoteRequest request ->
          new Message.RequestVote(
              request.isSticky() ? Message.VoteKind.ELECTION : Message.VoteKind.TRANSFER,
              term,
              new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
      case PreVoteResponse response -> new Message.Vote(true, term, response.isGranted());
      case VoteResponse response -> new Message.Vote(false, term, response.isGranted());
      default -> null;
    };
  }

  private List<LogEntry> toLogEntries(Message.Append append) {
    List<LogEntry> entries = new ArrayList<>(append.entries().size());
    long index = append.previous().index();
    for (Message.Entry entry : append.entries()) {
      entries.add(toLogEntry(++index, entry.term(), entry.command()));
    }
    return entries;
  }

  private LogEntry toLogEntry(long index, int term, Bytes command) {
    return factory
        .createLogEntryBuilder()
        .setIndex(index)
        .setTerm(term)
        .setOperation(new Operation(command))
        .build();
  }
}
