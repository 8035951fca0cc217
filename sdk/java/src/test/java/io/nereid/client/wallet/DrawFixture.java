package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;

import io.nereid.client.TestWallet;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantStatus;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;

/** A shopper with 1,000 in zone 0, and a shop in zone 1 that draws on her grants. */
abstract class DrawFixture {
  static final Duration LIFETIME = Duration.ofHours(1);

  final Simulation simulation = new Simulation(1);
  final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2)
              .withWatchtowers(6)
              .withGateways(1)
              .withChallengeWindow(100));
  final TestWallet alice = TestWallet.withHomeKey(cluster, 0).fund(1_000);
  final TestWallet shop = TestWallet.withHomeKey(cluster, 1);

  /** Its limits are 60 at once, and 100 a minute. */
  GrantChain createMandate(TestWallet payer, String label) {
    MandateOptions options =
        new MandateOptions(shop.getAddress(), new Limits(60, 100, 60_000), LIFETIME, label);
    return payer.join(payer.getCore().createMandate(options, TIMEOUT)).grants();
  }

  GrantChain placeHold(TestWallet payer, long total, Duration lifetime, String label) {
    HoldOptions options = new HoldOptions(shop.getAddress(), total, lifetime, label);
    return payer.join(payer.getCore().placeHold(options, TIMEOUT)).grants();
  }

  Payee getPayee() {
    return shop.getCore().getPayee();
  }

  PaymentResult charge(GrantChain mandate, long amount, String reference) {
    return shop.join(getPayee().charge(mandate, amount, reference, TIMEOUT));
  }

  PaymentResult capture(GrantChain hold, long amount, String reference) {
    return shop.join(getPayee().capture(hold, amount, reference, TIMEOUT));
  }

  GrantStatus getStatus(GrantChain grants) {
    return shop.join(getPayee().getGrantStatus(grants, TIMEOUT));
  }

  List<ActiveGrant> listGrants() {
    return alice.join(alice.getCore().getReader().listGrants(TIMEOUT)).grants();
  }

  void revokeDevice(TestWallet device) {
    alice.join(alice.getCore().revokeDevice(device.getSigner().key().getPublicKey(), TIMEOUT));
  }

  HttpResponse post(String path, Object body) {
    return cluster.fetch(cluster.waitForLeader(0), SimulatedCluster.createPost(path, body));
  }

  static ApiError readError(HttpResponse response) {
    return Json.decode(response.body().array(), ApiError.class);
  }

  /** Prepares and signs a draw as the shop, without its wallet. */
  Draw signDraw(GrantChain grants, long amount, String reference) {
    SigningKey key = shop.getSigner().key();
    DrawRequest request = DrawRequest.sign(grants, amount, reference, Hash.ZERO, key);
    PreparedDraw.Unpaid unpaid =
        (PreparedDraw.Unpaid) post("/v1/draws/prepare", request).decodeJson(PreparedDraw.class);
    return new Draw(SignedTransfer.sign(unpaid.terms(), key, grants), unpaid.encryptedOpening());
  }
}
