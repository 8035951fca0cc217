package io.nereid.testkit.chaos.exit;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.Claim;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import io.nereid.zone.replica.ReplicaKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Offers the ledger honest evidence as proof of equivocation, then real proofs of both kinds. Only
 * the real ones may retire a key, and the operator rebuilds the zone after each.
 */
final class Equivocation implements Scenario {
  private static final int ZONE = 0;
  private static final int SAMPLE_SIZE = 32;

  /** Far above any block that the zone reaches in this scenario. */
  private static final long FORGED_HEIGHT = 1_000_000_000;

  private final ExitOptions options;

  Equivocation(ExitOptions options) {
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureLedger(cluster, 250, Genesis.DEFAULT_CHALLENGE_WINDOW);
  }

  @Override
  public void run(ChaosRun run) {
    LocalCluster cluster = run.getCluster();
    Owners owners = new Owners(run);
    LedgerTally ledger = new LedgerTally(run);
    run.waitUntilHealthy();
    try (var _ = run.beginFault("restart-leader", "zone " + ZONE)) {
      cluster.restart(cluster.waitForLeader(ZONE));
      run.waitUntilHealthy();
    }
    rejectHonestEvidence(run, ledger);

    Forger firstForger = new Forger(cluster.getZoneKey(ZONE), run.getRandom());
    StateEvidence oldState = readLatestState(run, 0);
    SignedHeader oldHeader = oldState.debit().inclusion().block();
    Claim headerProof =
        new Claim.HeaderEquivocation(oldHeader, firstForger.forgeHeader(oldHeader.header()));
    SigningKey secondKey = retireKey(run, ledger, headerProof, firstForger, oldState);

    // What the old key signs above the cut is void, and cannot discredit its successor.
    StateEvidence newState = readLatestState(run, 1);
    SignedHeader newHeader = newState.debit().inclusion().block();
    BlockHeader voidHeader =
        Forger.replaceEntries(oldHeader.header(), newHeader.header().height(), Hash.ZERO);
    requireRejected(
        run, new Claim.HeaderEquivocation(voidHeader.sign(firstForger.zoneKey()), newHeader));
    requireRejected(
        run, new Claim.HeaderEquivocation(firstForger.forgeHeader(newHeader.header()), newHeader));
    ClaimResult replay = owners.submitClaim(headerProof);
    run.require(replay.equals(ClaimResult.DONE), "Replay", "a replayed proof is " + replay);
    rejectHonestEvidence(run, ledger);

    Forger secondForger = new Forger(secondKey, run.getRandom());
    DebitEvidence conflicting =
        secondForger.forgeSuccessor(newState, getOwnerKey(run, newState), FORGED_HEIGHT);
    retireKey(
        run,
        ledger,
        new Claim.StateEquivocation(newState.debit(), conflicting),
        secondForger,
        newState);
    run.recordMeasurement("retired_keys", ledger.update().getZone(ZONE).getGeneration());
  }

  /** Files {@code proof}, checks that the key is stopped, and returns the key that replaces it. */
  private static SigningKey retireKey(
      ChaosRun run, LedgerTally ledger, Claim proof, Forger attacker, StateEvidence state) {
    SigningKey nextKey = SigningKey.generate(run.getRandom());
    Claim forgedWithdrawal =
        new Claim.Withdrawal(
            attacker.forgeSuccessor(state, getOwnerKey(run, state), FORGED_HEIGHT));
    try (var _ = run.beginFault("equivocation", proof.getClass().getSimpleName())) {
      new Owners(run).fileClaims(List.of(proof));
      ledger.waitUntil("a retired key", 1, head -> head.getZone(ZONE).keys().getLast().retired());
      Zones.waitForArchives(run, ZONE, WatchtowerStatus.State.RETIRED);
      Zones.requireFenced(run, ZONE, "with a retired key");
      requireRejected(run, forgedWithdrawal);
      Zones.replaceKey(
          run,
          ZONE,
          generation -> {
            run.getCluster()
                .getDeployment()
                .writeZoneKey(ZONE, generation, new ReplicaKey(nextKey, generation));
            return nextKey.getPublicKey();
          });
      requireRejected(run, forgedWithdrawal);
      run.waitUntilHealthy();
    }
    return nextKey;
  }

  /** Pairs real headers and states in every way, and adds what an owner alone can forge. */
  private static void rejectHonestEvidence(ChaosRun run, LedgerTally ledger) {
    List<StateEvidence> states =
        Stream.concat(readStates(run, ZONE).stream(), readStates(run, ZONE + 1).stream()).toList();
    List<Claim> claims = new ArrayList<>();
    for (StateEvidence state : states) {
      DebitEvidence debit = state.debit();
      SignedHeader header = debit.inclusion().block();
      for (StateEvidence other : states) {
        claims.add(new Claim.StateEquivocation(debit, other.debit()));
        claims.add(new Claim.HeaderEquivocation(header, other.debit().inclusion().block()));
      }
      SignedTransfer conflicting = Forger.signConflictingTransfer(state, getOwnerKey(run, state));
      claims.add(
          new Claim.StateEquivocation(
              debit, new DebitEvidence(conflicting, debit.linkSequence(), debit.inclusion())));
      BlockHeader altered =
          Forger.replaceEntries(header.header(), header.header().height(), Hash.ZERO);
      claims.add(
          new Claim.HeaderEquivocation(header, new SignedHeader(altered, header.signature())));
      claims.add(new Claim.HeaderEquivocation(header, altered.sign(getOwnerKey(run, state))));
    }
    long acceptedCount =
        new Owners(run)
            .submitClaims(claims).stream()
                .filter(result -> result.status() != ClaimResult.Status.REJECTED)
                .count();
    run.recordMeasurement("false_proofs", claims.size());
    run.require(acceptedCount == 0, "HonestHistory", acceptedCount + " false proofs were accepted");
    ledger.waitForHeight(ledger.update().getHeight() + 2);
    run.require(
        ledger.update().summary().zones().stream().noneMatch(it -> it.keys().getLast().retired()),
        "HonestHistory",
        "a key was retired without a proof");
  }

  /** Returns the first and last states of some channels, so it spans leaders and generations. */
  private static List<StateEvidence> readStates(ChaosRun run, int zone) {
    List<StateEvidence> states = new ArrayList<>();
    for (List<StateRecord> chain : readChains(run, zone)) {
      if (!chain.isEmpty() && states.size() < SAMPLE_SIZE) {
        states.addAll(List.of(chain.getFirst().state(), chain.getLast().state()));
      }
    }
    return states;
  }

  private static StateEvidence readLatestState(ChaosRun run, int generation) {
    List<StateEvidence> found = new ArrayList<>();
    Waits.waitUntil(
        "a state that generation " + generation + " signed",
        () ->
            found.addAll(
                readChains(run, ZONE).stream()
                    .flatMap(List::stream)
                    .map(StateRecord::state)
                    .filter(it -> it.debit().inclusion().header().generation() == generation)
                    .toList()));
    return found.getLast();
  }

  private static List<List<StateRecord>> readChains(ChaosRun run, int zone) {
    Owners owners = new Owners(run);
    int count = run.getOptions().workload().getAccountCount() / run.getOptions().zoneCount();
    return owners.readArchives(
        owners.listChannels(zone, Math.min(count, SAMPLE_SIZE)),
        reader ->
            reader
                .readPage(Chain.STATES, 1, ChannelReader.MAX_PAGE_SIZE, LedgerTally.TIMEOUT)
                .thenApply(Chain.Page::records));
  }

  private static SigningKey getOwnerKey(ChaosRun run, StateEvidence state) {
    return run.getClients().getKey(state.debit().terms().sender());
  }

  private static void requireRejected(ChaosRun run, Claim claim) {
    ClaimResult result = new Owners(run).submitClaim(claim);
    run.require(
        result.status() == ClaimResult.Status.REJECTED,
        "RetiredKey",
        "a forged " + claim.getClass().getSimpleName() + " is " + result.status());
  }
}
