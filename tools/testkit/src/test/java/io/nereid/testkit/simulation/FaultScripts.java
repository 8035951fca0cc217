package io.nereid.testkit.simulation;

import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.harness.SimulatedCluster;
import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Attestation;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.watchtower.acceptor.PeerTopics;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The fault phase of each {@link DirectedScenario}. The payer is in zone 0. */
final class FaultScripts {
  static final int WINDOW = 30;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final Supervisor supervisor;
  private final Partitions partitions;
  private final Wallets wallets;
  private final HonestWallet payer;
  private final List<Host> watchtowers;
  private final Hash networkId;

  FaultScripts(SimulationRun.Controls controls) {
    context = controls.context();
    cluster = context.cluster();
    supervisor = controls.supervisor();
    partitions = controls.partitions();
    wallets = controls.wallets();
    payer = wallets.listHonestWallets().getFirst();
    watchtowers = cluster.listWatchtowers(0);
    networkId = cluster.getGenesis().computeNetworkId();
    // Lets the watchtowers recover and register their keys.
    runForBlocks(8);
  }

  /** One watchtower gets no blocks, but still reaches its peers and its clients. */
  void readFromLaggingWatchtower() {
    NodeId lagging = watchtowers.getLast().getNodeId();
    Cancellable lag =
        partitions.dropMessages(
            message ->
                message.destination().equals(lagging)
                    && (message.topicId() == ReleaseTopics.BLOCKS.id()
                        || message.topicId() == PeerTopics.REPAIR_RESPONSES.id()));
    makePayment();
    runForBlocks(2 * WINDOW);
    lag.cancel();
  }

  /** No server can challenge a stale exit until after its window would have ended. */
  void exitWhileServersLackLedger() {
    makePayment();
    Cancellable cutoff = partitions.block(listServers(0), List.of(context.getLedgerHost()));
    sealByStaleExit();
    runForBlocks(5);
    cutoff.cancel();
  }

  /** Two watchtowers reach only the ledger, and one of them alone holds the last blocks. */
  void sealWithUnreleasedBlocks() {
    makePayment();
    Cancellable isolation = partitions.block(List.of(watchtowers.getLast()), context.listServers());
    Cancellable lag = partitions.block(List.of(watchtowers.get(1)), listServers(0));
    payer.startPayment(wallets.listHonestWallets().getLast().getAddress(), 1);
    runForBlocks(4);
    cluster.listReplicas(0).forEach(this::destroyHost);
    sealByStaleExit();
    checkNoFallback();
    isolation.cancel();
    lag.cancel();
  }

  /** At the sender's seal, the recipient's zone has a credit that its books on the ledger lack. */
  void sealSenderBeforeRecipientBooks() {
    Cancellable senderClaimLoss = dropClaims(cluster.listReplicas(0));
    fileStaleExit(wallets.listHonestWallets().get(1));
    runForBlocks(WINDOW - 8);
    Cancellable recipientClaimLoss = dropClaims(listServers(1));
    makePayment();
    waitForSeal();
    runForBlocks(WINDOW / 2);
    senderClaimLoss.cancel();
    recipientClaimLoss.cancel();
  }

  void attestFromLaggingWatchtower() {
    exitWithoutCurrentWatchtowers(/* losesDisk= */ false);
  }

  /** The empty watchtower copies the lagging one's chain, so the two agree on old totals. */
  void attestFromLaggingAndEmptyWatchtowers() {
    exitWithoutCurrentWatchtowers(/* losesDisk= */ true);
  }

  /** The restarted watchtower cannot recover from both peers, so only the order lets it attest. */
  void declareSlotLost() {
    makePayment();
    cluster.listReplicas(0).forEach(this::destroyHost);
    destroyHost(watchtowers.getFirst());
    watchtowers.get(1).restart();
    sealByStaleExit();
    submitSlotLoss(0);
    checkNoFallback();
    replaceWatchtower(0);
  }

  /** The keys of two slots that were declared lost attest a credit that does not exist. */
  void attestWithRevokedKeys() {
    makePayment();
    runForBlocks(8);
    cluster.listReplicas(0).forEach(this::destroyHost);
    List<Integer> lostSlots = List.of(0, 1);
    for (int slot : lostSlots) {
      destroyHost(watchtowers.get(slot));
      submitSlotLoss(slot);
    }
    sealByStaleExit();
    lostSlots.forEach(this::submitFalseAttestation);
    lostSlots.forEach(this::replaceWatchtower);
  }

  private void submitFalseAttestation(int slot) {
    LedgerHead head =
        cluster
            .fetch(NodeId.LEDGER, HttpRequest.ofGet("/v1/ledger/head"))
            .decodeJson(LedgerHead.class);
    SigningKey key = cluster.getWatchtowerKey(watchtowers.get(slot).getNodeId());
    ExitTotals totals = new ExitTotals(payer.getAddress().key(), 0, Int128.ZERO, Int128.of(500));
    Attestation attestation =
        new Attestation(
            networkId,
            0,
            slot,
            key.getPublicKey(),
            head.getZone(0).booksHeight(),
            head.getDisputes(0).booksHash(),
            0,
            List.of(totals));
    postClaim(attestation.sign(key));
  }

  private void postClaim(Claim claim) {
    cluster.fetch(NodeId.LEDGER, SimulatedCluster.createPost("/v1/claims", claim));
    runForBlocks(2);
  }

  private void submitSlotLoss(int slot) {
    postClaim(
        new OperatorOrder(networkId, 0, new OperatorOrder.DeclareSlotLost(slot, 1))
            .sign(cluster.getOperatorKey()));
  }

  private void replaceWatchtower(int slot) {
    cluster.replaceWatchtowerKey(watchtowers.get(slot).getNodeId());
    supervisor.release(watchtowers.get(slot));
  }

  /** The watchtowers that hold a payment are silent until a stale exit's window has ended. */
  private void exitWithoutCurrentWatchtowers(boolean losesDisk) {
    Cancellable claimLoss = dropClaims(listServers(0));
    runForBlocks(2);
    Cancellable lag = partitions.block(List.of(watchtowers.getLast()), listServers(0));
    makePayment();
    cluster.listReplicas(0).forEach(this::destroyHost);
    if (losesDisk) {
      destroyHost(watchtowers.get(1));
      supervisor.release(watchtowers.get(1));
    }
    Cancellable isolation =
        partitions.block(watchtowers.subList(0, losesDisk ? 1 : 2), context.listServers());
    lag.cancel();
    claimLoss.cancel();
    sealByStaleExit();
    runForBlocks(WINDOW + 10);
    isolation.cancel();
  }

  /** P4: the fallback can overpay, so it must not begin while two watchtowers can attest. */
  private void checkNoFallback() {
    runForBlocks(cluster.getFallbackWindow() + 10);
    if (context.isGaugeSet(context.getLedgerHost(), "nereid_ledger_zone_in_fallback", 0)) {
      context.reportViolation(
          "P4", "NoAvoidableFallback", "zone 0 is in the fallback, although two watchtowers run");
    }
  }

  private void makePayment() {
    Payment payment =
        payer.startPayment(wallets.listHonestWallets().getLast().getAddress(), Wallets.DEPOSIT / 2);
    context.getSimulation().runUntil(() -> payer.getOpenPayments().isEmpty(), TIMEOUT);
    PaymentResult result = Objects.requireNonNull(payer.getVerdicts().get(payment));
    if (result.status() != PaymentResult.Status.FINAL) {
      throw new IllegalStateException("the payment is " + result.status() + ", expected FINAL");
    }
  }

  private void sealByStaleExit() {
    fileStaleExit(payer);
    waitForSeal();
  }

  private void fileStaleExit(HonestWallet wallet) {
    cluster.submitClaim(
        new ExitOrder(networkId, wallet.getAddress())
            .sign(wallets.getKey(wallet.getAddress()), null, null));
  }

  private void waitForSeal() {
    context
        .getSimulation()
        .runUntil(
            () -> context.isGaugeSet(context.getLedgerHost(), "nereid_ledger_zone_sealed", 0),
            TIMEOUT);
  }

  /** The servers still read the ledger, which keeps the watchtowers' leases. */
  private Cancellable dropClaims(List<Host> servers) {
    List<NodeId> sources = servers.stream().map(Host::getNodeId).toList();
    return partitions.dropMessages(
        message ->
            sources.contains(message.source())
                && message.decode(LedgerTopics.REQUESTS).orElse(null)
                    instanceof LedgerTopics.SubmitClaims);
  }

  private void destroyHost(Host host) {
    supervisor.tryHold(host);
    host.losePower();
    host.getDrive().wipe();
  }

  private List<Host> listServers(int zone) {
    return Stream.concat(
            cluster.listReplicas(zone).stream(), cluster.listWatchtowers(zone).stream())
        .toList();
  }

  private void runForBlocks(long blockCount) {
    context
        .getSimulation()
        .runFor(Duration.ofMillis(blockCount * context.scenario().cluster().blockIntervalMillis()));
  }
}
