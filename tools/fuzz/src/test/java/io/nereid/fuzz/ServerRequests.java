package io.nereid.fuzz;

import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Attestation;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ClosingTotals;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends inputs to the HTTP routes of a simulated network. An exception in any server, on its loop
 * or on a worker, fails the simulation.
 */
final class ServerRequests {
  private static @Nullable ServerRequests shared;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2));
  private final Hash networkId = cluster.getGenesis().computeNetworkId();
  private final SigningKey key = SigningKey.generate(simulation.getRandom());
  private final Address owner = new Address(0, key.getPublicKey());
  private final Submission payment;
  private final NodeId leader;
  private final List<Claim> claims = new ArrayList<>();

  private ServerRequests() {
    cluster.deposit(owner, 1_000);
    leader = cluster.waitForLeader(0);
    StateOpening opening = new StateOpening(Totals.ZERO.addDeposit(1_000).addDebit(5), Hash.ZERO);
    Transfer terms =
        Transfer.create(
            networkId,
            owner,
            new Address(1, key.getPublicKey()),
            5,
            1,
            Transfer.computeInitialStateHash(networkId, owner),
            getTime() + 20_000,
            "order-17",
            opening);
    payment = new Submission(SignedTransfer.sign(terms, key), opening);
    cluster.fetch(leader, SimulatedCluster.createPost("/v1/transfers", payment));
    addClaims(
        cluster
            .fetch(leader, createRead("/v1/channels/" + owner + "/evidence"))
            .decodeJson(ChannelEvidence.class));
  }

  static ServerRequests getShared() {
    if (shared == null) {
      shared = new ServerRequests();
    }
    return shared;
  }

  static List<String> listNames() {
    return List.of("transfer", "transfers", "channels", "claim", "claims", "read");
  }

  List<byte[]> listSeeds(String name) {
    return switch (name) {
      case "transfer" -> List.of(Json.encode(payment));
      case "transfers" -> List.of(BatchFormat.SUBMISSIONS.encode(List.of(payment)));
      case "channels" -> List.of(BatchFormat.READS.encode(List.of(signToken())));
      case "claim" -> claims.stream().map(Json::encode).toList();
      case "claims" ->
          claims.stream().map(claim -> ClaimBatchFormat.CLAIMS.encode(List.of(claim))).toList();
      default ->
          Stream.of(
                  "/v1/channels/" + owner + "/states?from=1&limit=10&reference=order-17",
                  "/v1/channels/" + owner + "/credits?from=2",
                  "/v1/channels/" + owner + "/incoming-debits?zone=0&ids=" + Hash.ZERO,
                  "/v1/channels/" + owner + "/title-proof",
                  "/v1/channels/" + owner + "/transfers/" + Hash.ZERO + "?sequence=1",
                  "/v1/accounts/" + owner.key(),
                  "/v1/audit?epoch=1",
                  "/v1/deposits/" + Hash.ZERO,
                  "/v1/exits/" + owner,
                  "/v1/incoming-transfers/" + owner + "?id=" + Hash.ZERO,
                  "/v1/ledger/blocks?from=1&limit=2",
                  "/v1/withdrawals/0/1",
                  "/v1/zones/0/cursors",
                  "/v1/zones/0/exits?from=0&limit=1",
                  "/v1/zones/0/hashes/1")
              .map(target -> target.getBytes(StandardCharsets.UTF_8))
              .toList();
    };
  }

  void send(String name, byte[] input) {
    switch (name) {
      case "transfer" -> sendPost(leader, "/v1/transfers", input);
      case "transfers" -> sendPost(leader, "/v1/transfers/batch", input);
      case "channels" -> sendPost(leader, "/v1/channels/batch", input);
      case "claim" -> sendPost(NodeId.LEDGER, "/v1/claims", input);
      case "claims" -> sendPost(NodeId.LEDGER, "/v1/claims/batch", input);
      default -> {
        HttpRequest read = createRead(new String(input, StandardCharsets.UTF_8));
        for (NodeId node : List.of(leader, NodeId.LEDGER, NodeId.ofWatchtower(0))) {
          // A stream never ends, so a timeout is no finding here.
          cluster.await(cluster.send(node, read, Duration.ofMillis(100)).exceptionally(_ -> null));
        }
      }
    }
  }

  /** The evidence is real, so that mutations reach the checks behind the signatures. */
  private void addClaims(ChannelEvidence evidence) {
    StateEvidence state = evidence.state().state();
    CreditEvidence credit = evidence.credit().credit();
    DebitEvidence debit = state.debit();
    SignedHeader block = debit.inclusion().block();
    claims.add(new DepositOrder(networkId, key.getPublicKey(), owner, 1, Hash.ZERO).sign(key));
    claims.add(new Claim.Settlement(block, Books.createEmpty(2)));
    claims.add(new Claim.Withdrawal(debit));
    claims.add(new ExitOrder(networkId, owner).sign(key, state, credit));
    claims.add(new Claim.Challenge(owner, null, null, debit));
    claims.add(new Claim.Payments(List.of(debit), List.of()));
    claims.add(new Claim.Close(debit));
    List<ExitTotals> totals = List.of(new ExitTotals(owner.key(), 1, Int128.ZERO, Int128.ZERO));
    claims.add(new ClosingTotals(networkId, 0, 0, 1, 0, totals).sign(key));
    claims.add(
        new Attestation(networkId, 0, 0, key.getPublicKey(), 1, Hash.ZERO, 0, totals).sign(key));
    claims.add(
        new Claim.Received(
            new Receipt(debit, new Countersignature(Hash.ZERO, credit.inclusion()))));
    claims.add(new Claim.HeaderEquivocation(block, credit.inclusion().block()));
    claims.add(new Claim.LastBooks(block, Books.createEmpty(2)));
    claims.add(new Claim.StateEquivocation(debit, debit));
    for (OperatorOrder.Action action :
        List.of(
            new OperatorOrder.RetireKey(0),
            new OperatorOrder.RegisterKey(1, key.getPublicKey(), 1, Hash.ZERO),
            new OperatorOrder.TopUpBond(1, Hash.ZERO))) {
      claims.add(new OperatorOrder(networkId, 0, action).sign(key));
    }
  }

  private void sendPost(NodeId node, String path, byte[] body) {
    cluster.fetch(node, new HttpRequest("POST", path, Map.of(), Map.of(), new Bytes(body)));
  }

  private HttpRequest createRead(String target) {
    String[] parts = target.split("[?&]", -1);
    Map<String, String> query = new TreeMap<>();
    for (int index = 1; index < parts.length; index++) {
      String[] pair = parts[index].split("=", 2);
      query.put(pair[0], pair[pair.length - 1]);
    }
    return new HttpRequest(
        "GET", parts[0], query, Map.of("authorization", signToken().toHeader()), Bytes.EMPTY);
  }

  private ReadAuthorization signToken() {
    // The same token for a minute, so that servers verify few signatures.
    long expiresAt = (getTime() / 60_000 + 9) * 60_000;
    return ReadAuthorization.sign(
        new ReadAuthorization.Request(networkId, owner, expiresAt), key, null);
  }

  private long getTime() {
    return cluster.getClientHost().getLoop().currentTimeMillis();
  }
}
