package io.nereid.ledger;

import io.nereid.peer.api.Operation;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Passes the calls that a follower gets to the leader, so that a client needs only one copy that
 * runs. Earlier wallets know no other than {@code ledger}. Owned by the event loop.
 */
final class CallForwarder {
  private record OpenCall(Reply<Bytes> reply, Cancellable timeout) {}

  private final EventLoop loop;
  private final Network network;
  private final LedgerCopy copy;
  private final Service service;
  private final Map<Long, OpenCall> openCalls = new HashMap<>();

  CallForwarder(Environment env, LedgerCopy copy, Service service) {
    this.loop = env.loop();
    this.network = env.network();
    this.copy = copy;
    this.service = service;
  }

  void start() {
    network.subscribe(CopyTopics.FORWARDING, this::receiveMessage);
  }

  <A> void forwardCall(Operation<A, ?> operation, A arguments, Reply<Bytes> reply) {
    NodeId leader = copy.findLeaderNode();
    if (leader == null || leader.equals(network.getLocalNode())) {
      reply.fail(LedgerApi.NO_LEADER);
    } else if (openCalls.size() >= LedgerLimits.MAX_FORWARDED_CALLS || isCongested(leader)) {
      reply.fail(LedgerApi.OVERLOADED);
    } else {
      // Random, so that an answer to an earlier process matches nothing.
      long id = loop.getRandom().nextLong(Long.MAX_VALUE);
      Cancellable timeout =
          loop.schedule(
              LedgerLimits.FORWARD_TIMEOUT,
              () -> finishCall(id, it -> it.fail(LedgerApi.NO_LEADER)));
      openCalls.put(id, new OpenCall(reply, timeout));
      Bytes encoded = new Bytes(operation.argumentCodec().encode(arguments));
      network.send(leader, CopyTopics.FORWARDING, new CopyTopics.Call(id, operation.id(), encoded));
    }
  }

  private void receiveMessage(NodeId peer, CopyTopics.Forwarding message) {
    if (peer.role() != NodeId.Role.LEDGER) {
      return;
    }
    switch (message) {
      case CopyTopics.Call call -> {
        PeerReply reply = new PeerReply(peer, call.id());
        if (copy.getLeader() == null) {
          reply.fail(LedgerApi.NO_LEADER);
        } else {
          service.invoke(call.operationId(), call.arguments(), reply);
        }
      }
      case CopyTopics.Result(long id, Bytes value) -> finishCall(id, it -> it.succeed(value));
      case CopyTopics.Failure(long id, ApiError error) -> finishCall(id, it -> it.fail(error));
    }
  }

  private void finishCall(long id, Consumer<Reply<Bytes>> answer) {
    OpenCall call = openCalls.remove(id);
    if (call != null) {
      call.timeout.cancel();
      answer.accept(call.reply);
    }
  }

  private boolean isCongested(NodeId peer) {
    return network.getQueuedBytes(peer) >= LedgerLimits.MAX_FORWARDED_BYTES;
  }

  /** The follower takes the first answer, and ignores any other. */
  private final class PeerReply implements Reply<Bytes> {
    private final NodeId follower;
    private final long id;

    PeerReply(NodeId follower, long id) {
      this.follower = follower;
      this.id = id;
    }

    @Override
    public void succeed(Bytes value) {
      if (value.size() > LedgerLimits.MAX_FORWARDED_RESULT_BYTES
          || (value.size() > Responses.MAX_SMALL_BODY_BYTES && isCongested(follower))) {
        fail(Responses.TOO_MUCH_OUTPUT);
      } else {
        network.send(follower, CopyTopics.FORWARDING, new CopyTopics.Result(id, value));
      }
    }

    @Override
    public void fail(ApiError error) {
      network.send(follower, CopyTopics.FORWARDING, new CopyTopics.Failure(id, error));
    }
  }
}
