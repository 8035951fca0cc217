package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.AccountView;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.AuditResult;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Reads the ledger and the audit of a simulated cluster, and waits for their changes. */
record LedgerView(SimulatedCluster cluster) {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  LedgerHead readHead() {
    return readLedger("/v1/ledger/head", LedgerHead.class);
  }

  ZoneAccount readZone(int zone) {
    return readHead().getZone(zone);
  }

  long readBalance(Account owner) {
    return readLedger("/v1/accounts/" + owner.address.key(), AccountView.class).balance();
  }

  void waitUntil(String description, BooleanSupplier condition) {
    cluster.pollUntil(
        description, TIMEOUT, () -> Optional.of(true).filter(_ -> condition.getAsBoolean()));
  }

  /** Returns the owner's ledger balance as soon as it is above {@code priorBalance}. */
  long waitForPayout(Account owner, long priorBalance) {
    waitUntil("a payout to " + owner.address, () -> readBalance(owner) > priorBalance);
    return readBalance(owner);
  }

  /** Submits the claims without waiting for a block. */
  void queueClaims(List<Claim> claims) {
    for (Claim claim : claims) {
      HttpResponse response =
          cluster.fetch(NodeId.LEDGER, SimulatedCluster.createPost("/v1/claims", claim));
      assertThat(response.decodeJson(ClaimResult.class)).isEqualTo(ClaimResult.QUEUED);
    }
  }

  void runForBlocks(long blockCount) {
    cluster
        .getSimulation()
        .runFor(Duration.ofMillis(blockCount * cluster.getGenesis().blockIntervalMillis()));
  }

  Claim.Exit signExit(Account owner) {
    ChannelEvidence latest = owner.read("/evidence", Map.of()).decodeJson(ChannelEvidence.class);
    return new ExitOrder(cluster.getGenesis().computeNetworkId(), owner.address)
        .sign(
            owner.key,
            latest.state() == null ? null : latest.state().state(),
            latest.credit() == null ? null : latest.credit().credit());
  }

  static Submission signWithdrawal(Account owner, long amount) {
    ChannelView view = owner.readView();
    return owner.sign(
        Address.ofLedgerAccount(owner.address.key()),
        amount,
        view.sequence() + 1,
        view.stateHash(),
        view.totals(),
        owner.getTime() + 20_000);
  }

  HttpResponse requestAudit(int watchtower, Map<String, String> query) {
    return cluster.fetch(
        NodeId.ofWatchtower(watchtower),
        new HttpRequest("GET", "/v1/audit", query, Map.of(), Bytes.EMPTY));
  }

  AuditProof fetchProof(int watchtower, Map<String, String> query) {
    return requestAudit(watchtower, query).decodeJson(AuditProof.class);
  }

  AuditResult verifyProof(AuditProof proof) {
    return new AuditVerifier(cluster.getGenesis()).verify(proof);
  }

  AuditResult verifyNextCut(int watchtower) {
    return verifyProof(fetchProof(watchtower, Map.of("after", "now")));
  }

  /** Verifies the next cut while a dead zone is not sealed yet, which leaves that zone unproved. */
  AuditResult verifyNextPartialCut(int watchtower) {
    return new AuditVerifier(cluster.getGenesis())
        .verifyPartial(fetchProof(watchtower, Map.of("after", "now")));
  }

  /** Returns how many claims of {@code kind} the running watchtowers of {@code zone} have sent. */
  long countSubmittedClaims(int zone, String kind) {
    return cluster.listWatchtowers(zone).stream()
        .filter(Host::isRunning)
        .mapToLong(
            host ->
                host.getMetrics()
                    .getValue(
                        "nereid_watchtower_claims_submitted_total",
                        "zone",
                        Integer.toString(zone),
                        "kind",
                        kind))
        .sum();
  }

  private <T> T readLedger(String path, Class<T> type) {
    return cluster.fetch(NodeId.LEDGER, HttpRequest.ofGet(path)).decodeJson(type);
  }
}
