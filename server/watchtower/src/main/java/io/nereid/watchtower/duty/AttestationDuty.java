package io.nereid.watchtower.duty;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Attestation;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.protocol.ledger.WatchtowerSlot;
import io.nereid.protocol.ledger.ZoneDisputes;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.history.read.ArchiveStatus;
import io.nereid.watchtower.history.read.ZoneHistory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Registers this watchtower's key, and signs the head of a sealed zone and the totals of its exits.
 * A slow watchtower only delays payouts: the ledger pays nothing that two have not attested.
 */
final class AttestationDuty {
  /** Splits a claim's lookups between the read threads, and lets challenges run between them. */
  private static final int EXITS_PER_READ = 64;

  /** A read scans the whole table, so it serves this many exits: those of 32 claims. */
  private static final int EXITS_PER_SCAN = 32 * ExitTotals.MAX_PER_CLAIM;

  /** What an attestation depends on. The ledger forgets attestations when it changes. */
  private record Basis(BlockId head, List<ZoneKey> keys) {}

  private final DutyContext context;
  private final WatchtowerCredentials credentials;
  private final TotalsTable table;
  private final ExitDuty exits;
  private final SigningKey key;
  private final int slot;

  private @Nullable Basis basis;
  private boolean headAttested;
  private int attestedCount;

  /** The totals of the exits from {@code preparedIndex}, at the head of {@code basis}. */
  private List<ExitTotals> prepared = List.of();

  private int preparedIndex;

  /** Sent at each block until the ledger reflects it. */
  private Claim.@Nullable Attested claim;

  private boolean busy;
  private long lookupCount;

  AttestationDuty(
      DutyContext context, WatchtowerCredentials credentials, TotalsTable table, ExitDuty exits) {
    this.exits = exits;
    this.table = table;
    this.context = context;
    this.credentials = credentials;
    this.key = credentials.toSigningKey();
    this.slot = context.schedule().index();
    context
        .env()
        .metrics()
        .registerCounter(
            "nereid_watchtower_attestation_lookups_total",
            "Exits whose totals were read from the history, since the local table was incomplete.",
            () -> lookupCount,
            "zone",
            Integer.toString(context.zone()));
  }

  void checkDue() {
    ZoneDisputes disputes = context.getDisputes();
    WatchtowerSlot registered = disputes.slots().get(slot);
    if (registered.generation() < credentials.generation()) {
      credentials.registrations().stream()
          .filter(registration -> registration.order().zone() == context.zone())
          .forEach(context.ledger()::submit);
    }
    if (busy || !context.getAccount().isSealed() || !key.getPublicKey().equals(registered.key())) {
      return;
    }
    Basis current =
        new Basis(
            new BlockId(context.getAccount().booksHeight(), disputes.booksHash()),
            context.getAccount().keys());
    if (!current.equals(basis)) {
      basis = current;
      headAttested = false;
      attestedCount = 0;
      prepared = List.of();
      claim = null;
    }
    if (!holdsWholeChain(current.head(), disputes)) {
      return;
    }
    // The ledger's answers may all be late, so its head confirms a claim too.
    if (claim != null
        && disputes.isFrozen()
        && getEndIndex(claim) <= disputes.approvedExitCount()) {
      claim = null;
      headAttested = true;
    }
    int firstIndex = Math.max(attestedCount, disputes.approvedExitCount());
    if (claim != null) {
      submitClaim(claim);
    } else if (firstIndex >= preparedIndex && firstIndex < preparedIndex + prepared.size()) {
      signClaim(
          current.head(),
          firstIndex,
          prepared.stream()
              .skip(firstIndex - preparedIndex)
              .limit(ExitTotals.MAX_PER_CLAIM)
              .toList());
    } else if (firstIndex < exits.getCount()) {
      readTotals(current.head(), firstIndex);
    } else if (!(headAttested || disputes.isFrozen())) {
      signClaim(current.head(), firstIndex, List.of());
    }
  }

  /** An unrecovered watchtower may have lost released blocks, and cannot tell. */
  private boolean holdsWholeChain(BlockId head, ZoneDisputes disputes) {
    Set<NodeId> lostPeers = new HashSet<>();
    for (int index = 0; index < disputes.slots().size(); index++) {
      if (disputes.slots().get(index).lost()) {
        lostPeers.add(context.watchtowers().get(index));
      }
    }
    ArchiveStatus status = context.archive().getStatus();
    return status.sealed()
        && context.archive().hasRecovered(lostPeers)
        && status.stored().equals(head)
        && status.actionableHeight() == head.height();
  }

  private void readTotals(BlockId head, int firstIndex) {
    busy = true;
    List<Address> channels = exits.listChannels(firstIndex);
    table.readTotals(
        channels.stream().limit(EXITS_PER_SCAN).map(Address::key).toList(),
        totals -> {
          if (totals == null) {
            readTotalsFromHistory(
                head, firstIndex, channels.stream().limit(ExitTotals.MAX_PER_CLAIM).toList());
          } else {
            busy = false;
            prepared = holdsWholeChain(head, context.getDisputes()) ? totals : List.of();
            preparedIndex = firstIndex;
            checkDue();
          }
        });
  }

  /** Serves while the table is being built, which takes as long as reading every block. */
  private void readTotalsFromHistory(BlockId head, int firstIndex, List<Address> channels) {
    lookupCount += channels.size();
    List<List<Address>> parts =
        channels.stream().gather(Gatherers.windowFixed(EXITS_PER_READ)).toList();
    Map<Integer, List<ExitTotals>> results = new TreeMap<>();
    Runnable signIfComplete =
        () -> {
          if (results.size() == parts.size()) {
            signClaim(
                head,
                firstIndex,
                results.values().stream()
                    .takeWhile(part -> !part.isEmpty())
                    .flatMap(List::stream)
                    .toList());
          }
        };
    for (int index = 0; index < parts.size(); index++) {
      int partIndex = index;
      context
          .archive()
          .<List<ExitTotals>>read(
              history ->
                  parts.get(partIndex).stream()
                      .map(channel -> readTotals(history, channel))
                      .toList(),
              totals -> {
                results.put(partIndex, totals == null ? List.of() : totals);
                signIfComplete.run();
              });
    }
  }

  private static ExitTotals readTotals(ZoneHistory history, Address channel) {
    Totals totals = history.readTotals(channel);
    return new ExitTotals(
        channel.key(), history.findStateHead(channel), totals.debitTotal(), totals.creditTotal());
  }

  /** A failed read shortens {@code totals}, and the next claim repeats it. */
  private void signClaim(BlockId head, int firstIndex, List<ExitTotals> totals) {
    busy = false;
    if (holdsWholeChain(head, context.getDisputes()) && !(totals.isEmpty() && headAttested)) {
      claim =
          new Attestation(
                  context.genesis().computeNetworkId(),
                  context.zone(),
                  slot,
                  key.getPublicKey(),
                  head.height(),
                  head.hash(),
                  firstIndex,
                  totals)
              .sign(key);
      submitClaim(claim);
    }
  }

  private static int getEndIndex(Claim.Attested attested) {
    return attested.attestation().firstExitIndex() + attested.attestation().exits().size();
  }

  private void submitClaim(Claim.Attested attested) {
    busy = true;
    context
        .ledger()
        .submit(
            List.of(attested),
            results -> {
              busy = false;
              if (results.contains(ClaimResult.DONE)) {
                claim = null;
                headAttested = true;
                attestedCount = getEndIndex(attested);
                checkDue();
              }
            });
  }
}
