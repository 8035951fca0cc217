package io.nereid.testkit.simulation;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.Cancellation;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.simulator.SentResponse;
import io.nereid.zone.leader.LinkUpdate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sees every signature at the moment when it leaves a replica or a gateway, whether or not it
 * arrives, and passes it to the checks.
 */
final class TrafficObserver {
  private final RunContext context;
  private final DurabilityRules durability;
  private final Set<Bytes> seenBlocks = new HashSet<>();
  private final Map<Integer, SentMessage> lastMessageByTopic = new TreeMap<>();
  private final List<SignedHeader> headers = new ArrayList<>();
  private final List<Submission> submissions = new ArrayList<>();
  private final List<DebitEvidence> debits = new ArrayList<>();

  private final int[] rulesVersions;
  private final long[] lastTransferHeights;
  private int signedDebitCount;

  TrafficObserver(RunContext context) {
    this.context = context;
    this.rulesVersions = new int[context.getZoneCount()];
    this.lastTransferHeights = new long[context.getZoneCount()];
    this.durability = new DurabilityRules(context);
    context.getSimulation().getNetwork().addMessageObserver(this::observeMessage);
    context.getSimulation().getNetwork().addResponseObserver(this::observeResponse);
  }

  int getSignedDebitCount() {
    return signedDebitCount;
  }

  /** Returns the newest rules that {@code zone} has signed, or 0 under the first ones. */
  int getRulesVersion(int zone) {
    return rulesVersions[zone];
  }

  /** Returns the highest block of {@code zone} that was signed with a debit or a credit. */
  long getLastTransferHeight(int zone) {
    return lastTransferHeights[zone];
  }

  /** Returns the last message of a random topic. */
  SentMessage drawMessage() {
    return context.drawElement(List.copyOf(lastMessageByTopic.values()));
  }

  Optional<Submission> drawSubmission() {
    return submissions.isEmpty() ? Optional.empty() : Optional.of(context.drawElement(submissions));
  }

  Optional<DebitEvidence> drawDebit() {
    return debits.isEmpty() ? Optional.empty() : Optional.of(context.drawElement(debits));
  }

  /** Returns another header of the same zone and height, which a rebuild has made void. */
  Optional<SignedHeader> findVoidHeader(SignedHeader released) {
    BlockHeader header = released.header();
    return headers.stream()
        .filter(
            it -> it.header().zone() == header.zone() && it.header().height() == header.height())
        .filter(it -> !it.equals(released))
        .findFirst();
  }

  private void observeMessage(SentMessage message) {
    int topicId = message.topicId();
    lastMessageByTopic.put(topicId, message);
    if (topicId == ReleaseTopics.BLOCKS.id() && seenBlocks.add(message.payload())) {
      message.decode(ReleaseTopics.BLOCKS).ifPresent(this::observeBlock);
    }
    message.decode(LinkUpdate.TOPIC).ifPresent(this::observeLinkUpdate);
    if (message.decode(LedgerTopics.REQUESTS).orElse(null)
        instanceof LedgerTopics.SubmitClaims(_, List<Claim> claims)) {
      claims.forEach(claim -> observeClaim(message.source(), claim));
    }
  }

  private void observeBlock(SignedBlock block) {
    headers.add(block.signedHeader());
    durability.checkSignedBlock(block);
    context.checker().recordSignedBlock(block);
    int zone = block.header().zone();
    for (Entry entry : block.entries()) {
      signedDebitCount += entry instanceof Entry.Debit ? 1 : 0;
      if (entry instanceof Entry.Debit || entry instanceof Entry.Credit) {
        lastTransferHeights[zone] = Math.max(lastTransferHeights[zone], block.header().height());
      } else if (entry instanceof Entry.StateDigest digest) {
        observeRules(zone, digest.rulesVersion());
      }
      if (entry instanceof Entry.Debit(SignedTransfer transfer, _, _)
          && transfer.terms().reference().equals(MaliciousWallet.INVALID_REFERENCE)) {
        context.reportViolation("P3", "InvalidNeverSigned", "a zone signed " + transfer);
      }
    }
  }

  private void observeRules(int zone, int version) {
    rulesVersions[zone] = Math.max(rulesVersions[zone], version);
    for (Host replica : context.cluster().listReplicas(zone)) {
      if (context.cluster().getZoneOptions(replica.getNodeId()).maxRules().getVersion() < version) {
        context.reportViolation(
            "P4",
            "RollingUpgrade",
            "zone %d signed rules %d before %s had them".formatted(zone, version, replica));
      }
    }
  }

  private void observeLinkUpdate(LinkUpdate update) {
    context.coverage().increment(update.isComplete() ? "link.complete" : "link.changes");
    for (LinkUpdate.ZoneUpdate zone : update.zones()) {
      if (zone.block() != null) {
        observeRelease(zone.block(), "a segment");
      }
    }
  }

  private void observeClaim(NodeId source, Claim claim) {
    context
        .coverage()
        .increment("claim." + claim.getClass().getSimpleName().toLowerCase(Locale.ROOT));
    if (claim instanceof Claim.HeaderEquivocation || claim instanceof Claim.StateEquivocation) {
      context.reportViolation("P2", "NoEquivocationClaim", source + " filed " + claim);
    } else if (source.role() == NodeId.Role.ZONE && claim instanceof Claim.Settlement books) {
      observeRelease(books.block(), "a books claim");
    }
  }

  private void observeResponse(SentResponse response) {
    NodeId.Role role = response.server().getNodeId().role();
    if (response.status() != 200 || (role != NodeId.Role.ZONE && role != NodeId.Role.GATEWAY)) {
      return;
    }
    context.coverage().increment("response", role);
    String path = response.request().path();
    byte[] request = response.request().body().array();
    byte[] body = response.body().array();
    if (path.endsWith("/v1/transfers")) {
      observeOutcome(Json.decode(request, Submission.class), Json.decode(body, Outcome.class));
    } else if (path.endsWith("/v1/draws")) {
      observeEvidence(Json.decode(body, Outcome.class));
    } else if (path.endsWith("/v1/draws/prepare")) {
      if (Json.decode(body, PreparedDraw.class) instanceof PreparedDraw.Paid(Outcome outcome)) {
        observeEvidence(outcome);
      }
    } else if (path.endsWith("/v1/transfers/batch")) {
      List<Submission> batch = BatchFormat.SUBMISSIONS.decode(request);
      for (Decoder frames = new Decoder(body); frames.position() < body.length; ) {
        BatchFormat.IndexedOutcome item =
            BatchFormat.OUTCOME.decode(frames.readRaw(frames.readLength()));
        observeOutcome(batch.get(item.index()), item.outcome());
      }
    }
  }

  private void observeOutcome(Submission submission, Outcome outcome) {
    submissions.add(submission);
    context.checker().recordOutcome(submission, outcome);
    if (Cancellation.isCancellation(submission.opening()) && outcome instanceof Outcome.Refused) {
      context.coverage().increment("outcome.cancellation");
    }
    context
        .coverage()
        .increment("outcome." + outcome.getClass().getSimpleName().toLowerCase(Locale.ROOT));
    observeEvidence(outcome);
  }

  private void observeEvidence(Outcome outcome) {
    switch (outcome) {
      case Outcome.Final(Receipt receipt) -> {
        observeDebit(receipt.debit());
        observeRelease(receipt.credit().inclusion().block(), "a receipt");
      }
      case Outcome.Pending(DebitEvidence debit) -> observeDebit(debit);
      case Outcome.Withdrawal(DebitEvidence debit) -> observeDebit(debit);
      case Outcome.Reclaimed(DebitEvidence debit) -> observeDebit(debit);
      case Outcome.Delivered(DebitEvidence debit) -> observeDebit(debit);
      case Outcome.Conflict(DebitEvidence winner) -> observeDebit(winner);
      case Outcome.Refused(_, Inclusion inclusion) ->
          observeRelease(inclusion.block(), "a refusal");
      case Outcome.Failed _ -> {}
    }
  }

  private void observeDebit(DebitEvidence debit) {
    debits.add(debit);
    observeRelease(debit.inclusion().block(), "an outcome");
  }

  private void observeRelease(SignedHeader signed, String route) {
    context.checker().recordSignedHeader(signed);
    durability.checkRelease(signed, route);
  }
}
