package io.nereid.client.rpc;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.DeviceOptions;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.FeedPage;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The feed's reader rejects a change to the fields that an entry's Merkle leaf omits. */
class FeedVerificationTest {
  private static final Codec<FeedPage> PAGE = Codec.of(FeedPage.class).withVersion(1);
  private static final DeviceOptions OPTIONS =
      new DeviceOptions(new Limits(60, 100, 0), Duration.ofHours(1), "");

  private final SimulatedCluster cluster = TestWallet.startCluster(1);
  private final SigningKey feedKey = SigningKey.generate(cluster.getSimulation().getRandom());
  private final TestWallet alice = TestWallet.withHomeKey(cluster, 0).fund(1_000);
  private final GrantChain otherDevice = alice.addDevice(OPTIONS).getSigner().device().toChain();

  @BeforeEach
  void payFromDevice() {
    cluster.setPermissions(
        Permissions.INITIAL.withKey(
            new Permissions.ServiceKey("push", Permissions.Role.FEED, feedKey.getPublicKey())));
    alice.addDevice(OPTIONS).pay(TestWallet.withHomeKey(cluster, 0), 5, "tea");
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
  }

  @Test
  void acceptsUnchangedEntries() {
    assertThat(readFeed(entry -> entry).stream().flatMap(it -> it.getBlock().entries().stream()))
        .anyMatch(Entry.Debit.class::isInstance);
  }

  @Test
  void rejectsADebitWithOtherTotals() {
    assertThatThrownBy(
            () ->
                readFeed(
                    entry ->
                        entry instanceof Entry.Debit debit
                            ? new Entry.Debit(
                                debit.transfer(),
                                new StateOpening(
                                    debit.opening().totals().addDeposit(1_000_000),
                                    debit.opening().salt()),
                                debit.linkSequence())
                            : entry))
        .hasMessageContaining("next_state_hash");
  }

  @Test
  void rejectsADebitWithAnotherDevicesGrant() {
    assertThatThrownBy(
            () ->
                readFeed(
                    entry ->
                        entry instanceof Entry.Debit debit
                            ? new Entry.Debit(
                                replaceGrants(debit.transfer()),
                                debit.opening(),
                                debit.linkSequence())
                            : entry))
        .hasMessageContaining("grant_id");
  }

  @Test
  void rejectsACreditWithAnotherDevicesGrant() {
    assertThatThrownBy(
            () ->
                readFeed(
                    entry ->
                        entry instanceof Entry.Credit credit
                            ? new Entry.Credit(
                                replaceGrants(credit.transfer()),
                                credit.linkSequence(),
                                credit.opening())
                            : entry))
        .hasMessageContaining("grant_id");
  }

  @Test
  void rejectsACreditWithAnotherSignature() {
    assertThatThrownBy(
            () ->
                readFeed(
                    entry ->
                        entry instanceof Entry.Credit credit
                            ? new Entry.Credit(
                                new SignedTransfer(
                                    credit.transfer().terms(),
                                    otherDevice.grant().signature(),
                                    credit.transfer().grants()),
                                credit.linkSequence(),
                                credit.opening())
                            : entry))
        .hasMessageContaining("invalid signature");
  }

  private SignedTransfer replaceGrants(SignedTransfer transfer) {
    return new SignedTransfer(transfer.terms(), transfer.signature(), otherDevice);
  }

  /** Returns the feed's first page, after {@code rewriter} has changed its entries in transit. */
  private List<ProvenBlock> readFeed(UnaryOperator<Entry> rewriter) {
    HttpClient http =
        (url, request, timeout, listener) ->
            alice
                .getHost()
                .getHttpClient()
                .fetch(
                    url,
                    request,
                    timeout,
                    response -> {
                      byte[] body = response.body().array();
                      listener.onHeaders(response.status(), response.headers());
                      listener.onData(
                          request.path().endsWith("/blocks") ? rewritePage(body, rewriter) : body);
                      listener.onEnd();
                    },
                    listener::onFailure);
    NetworkClient network =
        new NetworkClient(
            alice.getHost().getLoop(), http, cluster.getGenesis(), cluster.getTopology());
    return alice.join(
        new ServiceClient(network, feedKey).readBlocks(FeedCursor.createInitial(0), TIMEOUT));
  }

  private static byte[] rewritePage(byte[] body, UnaryOperator<Entry> rewriter) {
    return PAGE.encode(
        new FeedPage(
            PAGE.decode(body).blocks().stream()
                .map(
                    block ->
                        new SignedBlock(
                            block.signedHeader(), block.entries().stream().map(rewriter).toList()))
                .toList()));
  }
}
