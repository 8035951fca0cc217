package io.nereid.testkit.calls;

import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.rpc.FeedCursor;
import io.nereid.client.rpc.ServiceClient;
import io.nereid.client.wallet.DeviceOptions;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.testkit.calls.CallFixture.Account;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Devices, policies and the feed, through the Java SDK and the CLI. */
record GrantCalls(CallFixture fixture, CallTimer timer, CliCalls cli) {
  /** A channel has at most 32 grants. */
  static final int DEVICE_COUNT = 31;

  private static final int SAMPLE_COUNT = 101;
  private static final DeviceOptions OPTIONS =
      new DeviceOptions(new Limits(1, SAMPLE_COUNT, 0), Duration.ofDays(1), "phone");

  /** {@code paymentCount} is the length of the state chain of {@code owner}. */
  void timeDevices(Account owner, int paymentCount, Address recipient) {
    List<Account> phones = createPhones("sdk-" + paymentCount, DEVICE_COUNT);
    try (Wallet wallet = owner.openWallet()) {
      timeCall(
          "add a device",
          paymentCount,
          DEVICE_COUNT,
          index ->
              new WalletDirectory(phones.get(index).directory())
                  .installDevice(wallet.addDevice(phones.get(index).getAddress().key(), OPTIONS)));
      try (Wallet phone = Wallet.open(phones.getFirst().directory(), () -> new char[0])) {
        timeCall(
            "pay as a device",
            paymentCount,
            SAMPLE_COUNT,
            index -> CallFixture.requireFinal(phone.pay(recipient, 1, "device-" + index)));
      }
      timeCall(
          "list devices",
          paymentCount,
          SAMPLE_COUNT,
          _ ->
              CallTimer.requireEqual(
                  "the grant count", wallet.listGrants().grants().size(), DEVICE_COUNT));
      timeCall(
          "revoke a device",
          paymentCount,
          DEVICE_COUNT,
          index ->
              CallTimer.requireEqual(
                  "the grant count",
                  wallet.revokeDevice(phones.get(index).getAddress().key()).size(),
                  1));
    }
    timeDeviceCommands(owner, paymentCount, recipient);
  }

  /** Pays invoices of {@code seller} whose parts go to the zones of the fixture's payers. */
  void timeSplits(Account payer, Account seller) {
    for (int partCount : List.of(3, Split.MAX_PARTS)) {
      List<Split.Part> shares =
          fixture.payers.stream()
              .limit(partCount - 1)
              .map(it -> new Split.Part(it.getAddress(), 1))
              .toList();
      Function<String, Invoice> invoices =
          name ->
              seller
                  .signer()
                  .signInvoice(
                      100,
                      "split-" + partCount + name,
                      "",
                      Instant.now().plusSeconds(3_600),
                      shares);
      try (Wallet wallet = payer.openWallet()) {
        timeCall(
            "pay a split",
            partCount,
            SAMPLE_COUNT,
            index -> CallFixture.requireFinal(wallet.pay(invoices.apply("-sdk-" + index))));
      }
      cli.timeCall(
          "pay a split",
          partCount,
          CliCalls.SAMPLE_COUNT,
          index ->
              cli.runCommand(
                  "wallet",
                  "pay",
                  "-w",
                  payer.directory(),
                  invoices.apply("-cli-" + index).toUri(),
                  1));
    }
  }

  /** The feed of {@link CallFixture#ZONE} has at least {@code creditCount} credits. */
  void timePolicyAndFeed(Address channel, int creditCount) {
    Path keyFile = fixture.directory.resolve("service.key");
    Path manifest = fixture.getCluster().getManifestFile();
    for (String role : List.of("compliance", "feed")) {
      cli.runCommand(
          "operator", "issue-key", role, "--role", role, "--key", keyFile, "--cluster", manifest);
    }
    SigningKey key = KeyFiles.read(keyFile);
    ServiceClient service = new ServiceClient(fixture.connection.getNetwork(), key);
    timeCall(
        "freeze or unfreeze",
        0,
        SAMPLE_COUNT,
        index ->
            fixture.connection.await(
                () -> service.setFrozen(channel, index % 2 == 1, CallFixture.TIMEOUT)));
    cli.timeCall(
        "freeze or unfreeze",
        0,
        CliCalls.SAMPLE_COUNT,
        index ->
            cli.runCommand(
                "policy",
                index % 2 == 1 ? "freeze" : "unfreeze",
                channel,
                "--key",
                keyFile,
                "--cluster",
                manifest));
    timeCall("feed catch-up", creditCount, 1, _ -> readFeed(service, creditCount));
  }

  private void timeDeviceCommands(Account owner, int paymentCount, Address recipient) {
    int count = CliCalls.SAMPLE_COUNT;
    List<Account> phones = createPhones("cli-" + paymentCount, count);
    Path file = fixture.directory.resolve("device.json");
    cli.timeCall(
        "add a device",
        paymentCount,
        count,
        index ->
            cli.runCommand(
                "wallet",
                "device",
                "add",
                "-w",
                owner.directory(),
                phones.get(index).getAddress(),
                "--period-limit",
                100,
                "-o",
                file));
    Path phone = phones.getLast().directory();
    cli.runCommand("wallet", "device", "install", "-w", phone, file);
    cli.timeCall(
        "pay as a device",
        paymentCount,
        count,
        index ->
            cli.runCommand(
                "wallet", "pay", "-w", phone, recipient, 1, "-r", "device-cli-" + index));
    cli.timeCall(
        "list devices",
        paymentCount,
        count,
        _ -> cli.runCommand("wallet", "device", "list", "-w", owner.directory()));
    cli.timeCall(
        "revoke a device",
        paymentCount,
        count,
        index ->
            cli.runCommand(
                "wallet",
                "device",
                "revoke",
                "-w",
                owner.directory(),
                phones.get(index).getAddress()));
  }

  private void readFeed(ServiceClient service, int creditCount) {
    FeedCursor cursor = FeedCursor.createInitial(CallFixture.ZONE);
    for (long readCount = 0; readCount < creditCount; ) {
      FeedCursor start = cursor;
      for (ProvenBlock block :
          fixture.connection.await(() -> service.readBlocks(start, CallFixture.TIMEOUT))) {
        cursor = cursor.advanceTo(block.getHeader());
        readCount +=
            block.getBlock().entries().stream().filter(Entry.Credit.class::isInstance).count();
      }
    }
  }

  private List<Account> createPhones(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> fixture.createAccount("phone-" + prefix + "-" + index, 0))
        .toList();
  }

  private void timeCall(String call, int size, int sampleCount, IntConsumer operation) {
    timer.timeCall(call, Timing.Interface.SDK, size, sampleCount, operation);
  }
}
