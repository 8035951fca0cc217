package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.SplitReceipt;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.JsonFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid receipt}. */
@Command(
    name = "receipt",
    description = "Checks receipts.",
    subcommands = ReceiptCommand.Verify.class)
public final class ReceiptCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final long MAX_FILE_BYTES = 1 << 20;

  /** The output of {@code pay --json} and a webhook's body both hold a receipt in this field. */
  private record Container(@Nullable Receipt receipt, @Nullable Split split) {}

  private record Result(
      boolean valid,
      Hash transferId,
      Address sender,
      Address recipient,
      long amount,
      String decimalAmount,
      String currency,
      String reference,
      String time,
      long ledgerHeight,
      @Nullable Split split) {}

  static Receipt readReceipt(Path file) {
    Ranges.require("the size of " + file, file.toFile().length(), 0, MAX_FILE_BYTES);
    Receipt contained = JsonFiles.read(file, Container.class).receipt;
    return contained != null ? contained : JsonFiles.read(file, Receipt.class);
  }

  static String describePart(Split.Part part, Amounts amounts) {
    return amounts.format(part.amount()) + " to " + part.recipient();
  }

  static String describeReceipt(Receipt receipt, Amounts amounts) {
    Transfer terms = receipt.terms();
    BlockHeader debit = receipt.debit().inclusion().header();
    BlockHeader credit = receipt.credit().inclusion().header();
    return String.join(
        "\n",
        "  amount     " + amounts.format(terms.amount()),
        "  from       " + terms.sender(),
        "  to         " + terms.recipient(),
        "  reference  " + Terminal.sanitize(terms.reference()),
        "  transfer   " + receipt.debit().transfer().id(),
        "  signed by  the sender, zone %d (block %d) and zone %d (block %d) at %s"
            .formatted(
                debit.zone(),
                debit.height(),
                credit.zone(),
                credit.height(),
                Instant.ofEpochMilli(credit.time())));
  }

  /** {@code nereid receipt verify}. */
  @Command(
      name = "verify",
      description = "Verifies the three signatures that make a payment final.")
  @SuppressWarnings("NullAway.Init")
  static final class Verify implements Callable<Integer> {
    @Mixin Output output;
    @Mixin NetworkOptions network;

    @Parameters(
        paramLabel = "FILE",
        description = "A receipt, the output of 'wallet pay --json', or a webhook's body.")
    Path file;

    @Option(
        names = "--genesis",
        paramLabel = "FILE",
        description = "Verify offline, against this genesis file.")
    @Nullable Path genesisFile;

    @Option(
        names = "--ledger-head",
        paramLabel = "FILE",
        description =
            "With --genesis: a saved GET /v1/ledger/head, for zone keys that have been replaced.")
    @Nullable Path headFile;

    private @Nullable Split split;

    @Override
    public Integer call() {
      Receipt receipt = readReceipt(file);
      split = JsonFiles.read(file, Container.class).split;
      if (split != null) {
        new SplitReceipt(split, receipt).requireConsistent();
      }
      if (genesisFile != null) {
        verifyOffline(receipt, JsonFiles.read(genesisFile, Genesis.class));
        return 0;
      }
      if (headFile != null) {
        throw new CommandException("--ledger-head needs --genesis");
      }
      try (Connection connection = Connection.open(network.loadConfig())) {
        NetworkClient client = connection.getNetwork();
        long height =
            connection.await(
                () ->
                    client
                        .verifyReceipt(receipt, TIMEOUT)
                        .thenApply(_ -> client.getVerifier().getLedgerHeight()));
        printValid(receipt, client.getGenesis(), height);
      }
      return 0;
    }

    private void verifyOffline(Receipt receipt, Genesis genesis) {
      LedgerHead head = headFile == null ? null : JsonFiles.read(headFile, LedgerHead.class);
      if (head != null) {
        head.verify(genesis);
      }
      new EvidenceVerifier(head == null ? KeyRegistry.fromGenesis(genesis) : head.toRegistry())
          .verifyReceipt(receipt);
      printValid(receipt, genesis, head == null ? 0 : head.getHeight());
    }

    private void printValid(Receipt receipt, Genesis genesis, long ledgerHeight) {
      Amounts amounts = new Amounts(genesis.currency());
      Transfer terms = receipt.terms();
      output.printResult(
          new Result(
              true,
              receipt.debit().transfer().id(),
              terms.sender(),
              terms.recipient(),
              terms.amount(),
              amounts.toDecimal(terms.amount()),
              amounts.currency().code(),
              terms.reference(),
              Instant.ofEpochMilli(receipt.credit().inclusion().header().time()).toString(),
              ledgerHeight,
              split),
          "Valid under the zone keys of "
              + (ledgerHeight == 0 ? "the genesis" : "ledger block " + ledgerHeight)
              + ":\n"
              + describeReceipt(receipt, amounts)
              + (split == null
                  ? ""
                  : split.parts().stream()
                      .map(part -> "\n  part       " + describePart(part, amounts))
                      .collect(Collectors.joining())));
    }
  }
}
