package io.nereid.testkit.driver;

import io.nereid.client.Signer;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.rpc.Chain;
import io.nereid.client.store.KeyFile;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.DepositResult;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentLookup;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.config.ClientConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One device of the scenarios that both SDKs must pass. It speaks the protocol of {@code
 * sdk/typescript/test/scenarios/driver-protocol.ts} on its standard streams.
 */
public final class WalletDriver {
  private record Report(
      PaymentResult.Status status, @Nullable AbandonReason reason, @Nullable Boolean duplicate) {}

  private final Map<Long, Payment> paymentsByRequest = new ConcurrentHashMap<>();
  private volatile @Nullable Wallet openWallet;

  private WalletDriver() {}

  public static void main(String[] arguments) throws IOException {
    WalletDriver driver = new WalletDriver();
    BufferedReader in =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    PrintStream out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    for (String line; (line = in.readLine()) != null; ) {
      JsonNode request = Json.MAPPER.readTree(line);
      Thread.ofPlatform()
          .daemon()
          .start(() -> out.println(Json.MAPPER.writeValueAsString(driver.answerRequest(request))));
    }
    Optional.ofNullable(driver.openWallet).ifPresent(Wallet::close);
  }

  private Map<String, Object> answerRequest(JsonNode request) {
    int id = request.get("id").asInt();
    try {
      return Map.of(
          "id",
          id,
          "result",
          request.get("op").asString().equals("open")
              ? openWallet(request)
              : runOperation(request));
    } catch (IOException | InterruptedException | RuntimeException e) {
      return Map.of("id", id, "error", e.toString());
    }
  }

  private Object openWallet(JsonNode request) {
    ClientConfig config = ClientConfig.load(Path.of(request.get("client_file").asString()));
    KeyFile key =
        KeyFile.create(
            config.genesis().computeNetworkId(),
            request.get("zone").asInt(),
            readKey(request, "seed"),
            null,
            new SecureRandom());
    WalletDirectory files = new WalletDirectory(Path.of(request.get("directory").asString()));
    if (!files.exists()) {
      WalletDirectory.create(files.path(), config, key);
    }
    openWallet =
        Wallet.open(
            files,
            Signer.unlock(key, () -> new char[0]),
            _ -> new SkewedConnection(config, request.get("clock_offset_millis").asLong()));
    return Map.of("address", key.address());
  }

  private Object runOperation(JsonNode request) throws IOException, InterruptedException {
    Wallet wallet = Objects.requireNonNull(openWallet);
    Duration timeout = Duration.ofMillis(request.path("timeout_millis").asLong(30_000));
    wallet.setTimeout(timeout);
    Function<String, String> text = name -> request.get(name).asString();
    switch (text.apply("op")) {
      case "pay" -> {
        Payment payment =
            new Payment(
                Address.parse(text.apply("recipient")),
                readLong(request, "amount"),
                text.apply("reference"));
        paymentsByRequest.put(readLong(request, "id"), payment);
        return describeResult(
            wallet.pay(payment.recipient(), payment.amount(), payment.reference()));
      }
      case "pay_invoice" -> {
        Invoice invoice = Invoice.parseUri(text.apply("uri"));
        paymentsByRequest.put(readLong(request, "id"), Payment.fromInvoice(invoice));
        return describeResult(wallet.pay(invoice));
      }
      case "get_payment" -> {
        PaymentLookup lookup =
            wallet.getPayment(Address.parse(text.apply("recipient")), text.apply("reference"));
        return new Report(lookup.status(), null, null);
      }
      case "create_invoice" -> {
        Duration lifetime = Duration.ofMillis(request.get("expires_in_millis").asLong());
        return Map.of("uri", wallet.createInvoice(1, "order", "", lifetime).toUri());
      }
      case "list_unresolved" -> {
        return Map.of(
            "payments",
            wallet.listUnresolvedPayments().stream().map(PaymentResult::payment).toList());
      }
      case "get_balance" -> {
        return request.get("offline").asBoolean() ? wallet.getStoredBalance() : wallet.getBalance();
      }
      case "receive" -> {
        return Map.of(
            "amounts",
            receiveCredits(
                wallet, readLong(request, "from"), request.get("count").asInt(), timeout));
      }
      case "abort" ->
          Optional.ofNullable(paymentsByRequest.get(readLong(request, "target")))
              .ifPresent(payment -> wallet.abortPayment(payment.recipient(), payment.reference()));
      case "deposit" -> {
        DepositResult result =
            wallet.deposit(
                readKey(request, "from_seed"),
                readLong(request, "amount"),
                text.apply("reference"));
        requireDone(result.status() == PaymentResult.Status.FINAL, result);
      }
      case "exit" -> {
        ExitView exit = wallet.exit().exit();
        requireDone(exit.phase() != ExitView.Phase.QUEUED, exit);
      }
      case "set_disk_full" -> limitFileSize(request.get("full").asBoolean() ? "0" : "unlimited");
      default -> throw new IllegalArgumentException("op is '" + text.apply("op") + "'");
    }
    return Map.of();
  }

  private static List<Long> receiveCredits(Wallet wallet, long from, int count, Duration timeout) {
    List<Long> amounts = new ArrayList<>();
    try (var credits = wallet.getViewer().subscribe(Chain.CREDITS, from)) {
      while (amounts.size() < count) {
        List<CreditRecord> received = credits.poll(timeout);
        requireDone(!received.isEmpty(), "the stream after " + amounts);
        received.forEach(credit -> amounts.add(credit.credit().state().amount()));
      }
    }
    return amounts.subList(0, count);
  }

  /** At a limit of 0, the operating system fails every write of this process to a file. */
  private static void limitFileSize(String limit) throws IOException, InterruptedException {
    Process prlimit =
        new ProcessBuilder(
                "prlimit",
                "--pid",
                Long.toString(ProcessHandle.current().pid()),
                "--fsize=" + limit + ":")
            .start();
    requireDone(prlimit.waitFor() == 0, "prlimit");
  }

  private static void requireDone(boolean isDone, Object operation) {
    if (!isDone) {
      throw new IllegalStateException(operation + " did not complete");
    }
  }

  private static Report describeResult(PaymentResult result) {
    return new Report(result.status(), result.reason(), result.duplicate());
  }

  private static long readLong(JsonNode request, String name) {
    return Long.parseLong(request.get(name).asString());
  }

  private static SigningKey readKey(JsonNode request, String name) {
    return new SigningKey(Hash.parse(request.get(name).asString()));
  }
}
