package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.HistoryEntry;
import io.nereid.client.WalletDirectory;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.merchant.IssuedInvoices;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.wallet.ExitChallenger;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.DebitEvidence;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet watch}. */
@Command(description = "Prints verified payments as they arrive, in order, until interrupted.")
@SuppressWarnings("NullAway.Init")
final class WatchCommand implements Callable<Integer> {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);

  private record ChallengeEvent(String type, Address payer, long sequence) {}

  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin ReadOptions read;

  @Option(
      names = "--chain",
      paramLabel = "CHAIN",
      defaultValue = "received",
      description = "'received' (default) or 'sent'.")
  HistoryCommand.Direction direction;

  @Option(
      names = "--from",
      paramLabel = "SEQUENCE",
      description = "Resume here: the last sequence printed, plus 1. Default: only new payments.")
  @Nullable Long fromSequence;

  @Option(names = "--count", paramLabel = "N", description = "Stop after N payments.")
  long count = Long.MAX_VALUE;

  @Option(
      names = "--challenge",
      description = "Also challenge each payer's exit that a receipt of this channel proves stale.")
  boolean challenge;

  @Override
  public Integer call() {
    Ranges.requirePositive("--count", count);
    ReadCredentials credentials = read.createCredentials(options);
    try (WalletDirectory.Lock lock =
            challenge ? options.getDirectory().lock("challenger-" + credentials.channel()) : null;
        Connection connection = options.connect()) {
      CompletableFuture<Void> challenges =
          lock == null
              ? new CompletableFuture<>()
              : connection.submit(
                  () ->
                      new ExitChallenger(connection.getNetwork(), lock.disk(), credentials)
                          .run(this::printChallenge));
      ChannelViewer viewer = read.createViewer(options, connection);
      Runnable checkChallenger = () -> challenges.getNow(null);
      try {
        printEntries(viewer, checkChallenger);
      } catch (ZoneSealedException e) {
        if (lock == null) {
          throw e;
        }
        output.printProgress(e.getMessage() + ". The challenges continue.");
        connection.join(challenges);
      }
    }
    return 0;
  }

  private void printEntries(ChannelViewer viewer, Runnable check) {
    if (direction == HistoryCommand.Direction.SENT) {
      printChain(viewer, Chain.STATES, HistoryEntry::fromState, check);
    } else {
      IssuedInvoices invoices = options.getDirectory().getIssuedInvoices();
      printChain(
          viewer,
          Chain.CREDITS,
          (credit, _) ->
              retryWhileUnavailable(() -> invoices.describeCredit(viewer, credit), check),
          check);
    }
  }

  private <R> void printChain(
      ChannelViewer viewer,
      Chain<R> chain,
      BiFunction<R, Amounts, HistoryEntry> converter,
      Runnable check) {
    Amounts amounts = viewer.getAmounts();
    long from =
        fromSequence != null
            ? fromSequence
            : retryWhileUnavailable(() -> viewer.readPage(chain, 1, 1), check).headSequence() + 1;
    output.printProgress("Watching " + viewer.getAddress() + " from sequence " + from + ".");
    try (ChannelViewer.Subscription<R> subscription = viewer.subscribe(chain, from)) {
      // A closed pipe is the only sign that the reader has gone.
      while (count > 0 && !output.getOut().checkError()) {
        List<R> records = retryWhileUnavailable(() -> subscription.poll(POLL_TIMEOUT), check);
        for (int i = 0; i < records.size() && count > 0; i++, count--) {
          HistoryEntry entry = converter.apply(records.get(i), amounts);
          output.printEvent(entry, HistoryCommand.formatEntry(entry, amounts));
        }
      }
    }
  }

  private <T> T retryWhileUnavailable(Supplier<T> call, Runnable check) {
    for (boolean isConnected = true; ; isConnected = false) {
      check.run();
      try {
        T result = call.get();
        if (!isConnected) {
          output.printProgress("The connection is restored.");
        }
        return result;
      } catch (ApiException e) {
        if (e.getError().code() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        if (isConnected) {
          output.printProgress("The connection is lost; retrying. " + e.getMessage());
        }
      }
    }
  }

  private void printChallenge(DebitEvidence debit) {
    Transfer terms = debit.terms();
    output.printEvent(
        new ChallengeEvent("exit_challenged", terms.sender(), terms.sequence()),
        "The ledger knows of state "
            + terms.sequence()
            + " of "
            + terms.sender()
            + ", whose exit was stale.");
  }
}
