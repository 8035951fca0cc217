package io.nereid.cluster.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.api.SupportLookup;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Support lookups on a simulated network, whose two zones share no watchtower. */
class SupportClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final String LOG_FILE = "support-lookups.jsonl";

  private final Simulation simulation = new Simulation(5);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2).withWatchtowers(6).withChallengeWindow(30));
  private final Host host = cluster.getClientHost();
  private final NetworkClient network =
      new NetworkClient(
          host.getLoop(), host.getHttpClient(), cluster.getGenesis(), cluster.getTopology());
  private final SigningKey key = SigningKey.generate(simulation.getRandom());
  private final AsyncWallet alice = createWallet("alice", 0);
  private final AsyncWallet shop = createWallet("shop", 1);
  private Hash paymentId;

  @BeforeEach
  void grantAndPay() {
    cluster.setSupportAgents(
        SupportAgents.NONE.withAgent(new SupportAgents.Agent("sam", key.getPublicKey())));
    cluster.deposit(alice.getAddress(), 10_000);
    paymentId = pay(700, "caf\u00e9-17");
  }

  @Test
  void findsAPaymentWithBothChannelsAndTheirExit() {
    cluster.await(shop.exit(Duration.ofSeconds(20)));
    simulation.runFor(Duration.ofSeconds(25));

    SupportReport report = search(paymentId, null);

    assertThat(report.payments())
        .singleElement()
        .satisfies(
            it ->
                assertThat(List.of(it.id(), it.sender(), it.recipient(), it.amount(), it.status()))
                    .containsExactly(
                        paymentId,
                        alice.getAddress(),
                        shop.getAddress(),
                        700L,
                        SupportReport.Status.FINAL));
    assertThat(report.channels())
        .extracting(SupportReport.Channel::balance)
        .containsExactly(Int128.of(9_300), Int128.ZERO);
    assertThat(report.channels().getFirst().exit()).isNull();
    assertThat(report.channels().getLast().exit().paidTotal()).isEqualTo(Int128.of(700));
    assertThat(report.warnings()).isEmpty();
  }

  @Test
  void findsAnOldPaymentByAnySpellingOfItsReferenceAndTheLatestByAddress() {
    Hash lastId =
        IntStream.range(0, 20).mapToObj(index -> pay(1, "order-" + index)).toList().getLast();

    SupportReport byReference = search(shop.getAddress(), " cafe\u0301-17");
    SupportReport byAddress = search(shop.getAddress(), null);

    assertThat(byReference.payments())
        .extracting(SupportReport.Payment::id)
        .containsExactly(paymentId);
    assertThat(byReference.hasMore()).isFalse();
    assertThat(byAddress.payments())
        .hasSize(16)
        .first()
        .extracting(SupportReport.Payment::id)
        .isEqualTo(lastId);
    assertThat(byAddress.hasMore()).isTrue();
    assertThat(byAddress.channels().getFirst().balance()).isEqualTo(Int128.of(720));
    assertThat(search(shop.getAddress(), "order-20").hasMatch(true)).isFalse();
  }

  @Test
  void warnsThatAPayeesChannelLacksAPendingPayment() {
    NodeId.listReplicas(1).forEach(replica -> simulation.getHost(replica).crash());
    pay(5, "in flight");

    assertThat(search(shop.getAddress(), "in flight").warnings())
        .anyMatch(warning -> warning.contains("pending"));
  }

  @Test
  void pagesThroughBothChainsOfAnAddress() {
    IntStream.range(0, 40).forEach(index -> pay(1, "order-" + index));
    IntStream.range(0, 17).forEach(_ -> cluster.deposit(alice.getAddress(), 3));
    SupportClient client = new SupportClient(network, key, TIMEOUT);

    List<Hash> ids = new ArrayList<>();
    String page = null;
    do {
      SupportReport report =
          cluster.await(
              client.search(SupportClient.parseQuery(alice.getAddress().toString(), null, page)));
      report.payments().forEach(payment -> ids.add(payment.id()));
      page = report.nextPage();
    } while (page != null);

    assertThat(ids).hasSize(41 + 18).doesNotHaveDuplicates();
    assertThatThrownBy(() -> SupportClient.parseQuery(paymentId.toString(), null, "1-1"))
        .hasMessageContaining("page is '1-1'");
  }

  @Test
  void claimsNoBalanceForAPayeeWhomTheLedgerOwesADelivery() {
    AsyncWallet neighbor = createWallet("neighbor", 1);
    cluster.deposit(neighbor.getAddress(), 500);
    cluster.await(neighbor.pay(new Payment(alice.getAddress(), 1, "evidence"), TIMEOUT));
    NodeId.listReplicas(1).forEach(replica -> simulation.getHost(replica).crash());
    pay(777, "in flight");
    cluster.await(neighbor.exit(Duration.ofSeconds(20)));
    simulation.runFor(Duration.ofMinutes(3));

    SupportReport beforeExit = search(shop.getAddress(), null);
    cluster.await(shop.exit(Duration.ofMinutes(1)));
    simulation.runFor(Duration.ofMinutes(3));
    SupportReport afterExit = search(shop.getAddress(), null);

    assertThat(beforeExit.channels().getFirst().balance()).isNull();
    assertThat(beforeExit.warnings()).anyMatch(warning -> warning.contains("is sealed"));
    assertThat(afterExit.channels().getFirst().balance()).isEqualTo(Int128.ZERO);
    assertThat(afterExit.channels().getFirst().exit().paidTotal()).isEqualTo(Int128.of(700 + 777));
    assertThat(afterExit.warnings()).isEmpty();
  }

  @Test
  void saysThatAnIdIsADeposit() {
    Hash id = search(alice.getAddress(), null).payments().getLast().id();

    assertThat(search(id, null).warnings()).anyMatch(warning -> warning.contains("is a deposit"));
  }

  @Test
  void withdrawalIsUnknownUntilTheLedgerAnswers() {
    simulation.getHost(NodeId.LEDGER).crash();
    Hash id = cluster.await(alice.withdraw(5_000, "cash", TIMEOUT)).debit().transfer().id();
    assertThat(search(id, null).payments().getFirst().status())
        .isEqualTo(SupportReport.Status.UNKNOWN);

    simulation.getHost(NodeId.LEDGER).start();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(search(id, null).payments().getFirst().status())
        .isEqualTo(SupportReport.Status.WITHDRAWAL);
  }

  @Test
  void explainsARefusedTransfer() {
    SigningKey owner = SigningKey.generate(simulation.getRandom());
    Address sender = new Address(0, owner.getPublicKey());
    cluster.deposit(sender, 1);
    ChannelView head =
        cluster.await(network.createReader(ReadCredentials.ofOwner(0, owner)).getView(TIMEOUT));
    StateOpening opening = new StateOpening(head.totals().addDebit(5), Hash.ZERO);
    SignedTransfer transfer =
        SignedTransfer.sign(
            Transfer.create(
                network.getNetworkId(),
                sender,
                shop.getAddress(),
                5,
                1,
                head.stateHash(),
                head.zoneTime() + 10_000,
                "",
                opening),
            owner);
    cluster.await(network.getZone(0).submit(new Submission(transfer, opening), TIMEOUT));

    assertThat(search(transfer.id(), null).refusal().reason())
        .isEqualTo(RefusalReason.INSUFFICIENT_FUNDS);
  }

  @Test
  void reportsAnAbsenceOnlyForTheZonesThatWereSearched() {
    cluster.listWatchtowers(0).getFirst().crash();
    Duration start = simulation.getElapsedTime();
    SupportReport absent = search(Hash.ZERO, null);
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofSeconds(1));
    assertThat(absent.hasMatch(false)).isFalse();
    assertThat(absent.warnings()).isEmpty();

    cluster.listWatchtowers(0).get(1).crash();
    assertThat(search(Hash.ZERO, null).warnings())
        .containsExactly("no current watchtower of the zones [0] answered");
  }

  @Test
  void formerWatchtowerOfAZoneReportsItsTransferAsAbsent() {
    NodeId source = NodeId.ofWatchtower(0);
    Topology swapped =
        new WatchtowerMove(NodeId.ofWatchtower(3), source, List.of(1))
            .applyTo(
                new WatchtowerMove(source, NodeId.ofWatchtower(4), List.of(0))
                    .applyTo(cluster.getTopology()));
    simulation.runFor(Duration.ofSeconds(1));
    cluster.installTopology(source, swapped);
    simulation.getHost(source).restart();
    simulation.runFor(Duration.ofSeconds(1));
    long expiry = host.getLoop().currentTimeMillis() + 60_000;
    SupportLookup lookup =
        new SupportLookup.Terms(
                network.getNetworkId(),
                key.getPublicKey(),
                expiry,
                new SupportLookup.ByTransfer(paymentId))
            .sign(key);

    SupportLookup.Answer answer =
        cluster
            .fetch(source, SimulatedCluster.createPost("/v1/support/lookups", lookup))
            .decodeJson(SupportLookup.Answer.class);

    assertThat(answer.states()).isEmpty();
    assertThat(search(paymentId, null).payments()).hasSize(1);
  }

  @Test
  void showsTheExitOfAChannelWhoseWatchtowersAreLost() {
    cluster.await(shop.exit(Duration.ofSeconds(20)));
    cluster.listWatchtowers(1).forEach(Host::crash);

    SupportReport report = search(shop.getAddress(), null);

    assertThat(report.channels().getFirst().exit().balance()).isEqualTo(Int128.of(700));
    assertThat(report.channels().getFirst().balance()).isNull();
    assertThat(report.warnings()).hasSize(1);
  }

  @Test
  void logsEachLookupDurablyAndRefusesARevokedKey() {
    search(shop.getAddress(), "first");
    search(shop.getAddress(), "second");
    cluster.setSupportAgents(SupportAgents.NONE);
    assertThatThrownBy(() -> search(shop.getAddress(), "third"))
        .hasMessageContaining("not signed by a key in");
    assertThatThrownBy(() -> search(paymentId, null))
        .hasMessageContaining("not signed by a key in");

    cluster.listWatchtowers(1).forEach(Host::losePower);
    cluster.listWatchtowers(1).forEach(Host::start);
    assertThat(cluster.listWatchtowers(1).stream().flatMap(SupportClientTest::readLog))
        .allMatch(
            line ->
                line.contains("\"agent\":\"sam\"") && line.contains(shop.getAddress().toString()))
        .satisfiesExactly(
            line -> assertThat(line).contains("first"),
            line -> assertThat(line).contains("second"));
  }

  @Test
  void refusesAnExpiredLookupAndAnotherKeysSignature() {
    long now = host.getLoop().currentTimeMillis();
    SupportLookup.Query query = new SupportLookup.ByTransfer(paymentId);
    for (SupportLookup lookup :
        List.of(
            new SupportLookup.Terms(network.getNetworkId(), key.getPublicKey(), now - 60_000, query)
                .sign(key),
            new SupportLookup.Terms(network.getNetworkId(), key.getPublicKey(), now + 60_000, query)
                .sign(cluster.getTreasuryKey()))) {
      assertThat(
              cluster
                  .fetch(
                      NodeId.ofWatchtower(0),
                      SimulatedCluster.createPost("/v1/support/lookups", lookup))
                  .status())
          .isEqualTo(401);
    }
  }

  private static Stream<String> readLog(Host watchtower) {
    try (DiskFile file = watchtower.getDisk().open(LOG_FILE)) {
      ByteBuffer content = ByteBuffer.allocate((int) file.size());
      file.read(0, content);
      return new String(content.array(), StandardCharsets.UTF_8).lines();
    }
  }

  private SupportReport search(Object subject, String reference) {
    return cluster.await(
        new SupportClient(network, key, TIMEOUT)
            .search(SupportClient.parseQuery(subject.toString(), reference)));
  }

  private Hash pay(long amount, String reference) {
    return cluster
        .await(alice.pay(new Payment(shop.getAddress(), amount, reference), Duration.ofSeconds(20)))
        .debit()
        .transfer()
        .id();
  }

  private AsyncWallet createWallet(String name, int zone) {
    return new AsyncWallet(
        network,
        host.getDisk().openDirectory(name),
        zone,
        SigningKey.generate(simulation.getRandom()));
  }
}
