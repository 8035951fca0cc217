package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.HistoryEntry;
import io.nereid.client.merchant.IssuedInvoices;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.Futures;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.CreditRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet history}. */
@Command(
    description =
        "Lists verified payments: the latest, a page from a sequence, or those with a reference.")
@SuppressWarnings("NullAway.Init")
final class HistoryCommand implements Callable<Integer> {
  private static final int MAX_LIMIT = 100_000;

  /** A chain, by the direction of its money. */
  enum Direction {
    SENT,
    RECEIVED
  }

  private record Result(Address address, String currency, List<HistoryEntry> entries) {}

  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin ReadOptions read;

  @Option(
      names = "--chain",
      paramLabel = "CHAIN",
      description = "'sent' or 'received'. Default: both.")
  @Nullable Direction direction;

  @Option(
      names = "--from",
      paramLabel = "SEQUENCE",
      description = "The first element of each chain, from 1. Default: show the latest.")
  @Nullable Long fromSequence;

  @Option(
      names = "--limit",
      paramLabel = "N",
      defaultValue = "20",
      description = "Per chain. Default: ${DEFAULT-VALUE}.")
  int limit;

  @Option(
      names = {"-r", "--reference"},
      paramLabel = "TEXT",
      description = "Only the payments with this reference.")
  @Nullable String reference;

  @Option(
      names = "--watchtowers",
      description = "Read from the watchtowers, which outlive the zone.")
  boolean watchtowers;

  private boolean isLedgerSilent;

  @Override
  public Integer call() {
    Ranges.require("--limit", limit, 1, MAX_LIMIT);
    if (reference != null && fromSequence != null) {
      throw new CommandException("--reference excludes --from");
    }
    try (Connection connection = options.connect()) {
      ChannelViewer zone = read.createViewer(options, connection);
      ChannelViewer viewer = watchtowers ? zone.withWatchtowers() : zone;
      Amounts amounts = viewer.getAmounts();
      ChannelEvidence heads = viewer.getEvidence();
      IssuedInvoices invoices = options.getDirectory().getIssuedInvoices();
      List<HistoryEntry> entries = new ArrayList<>();
      HistoryEntry.merge(
          select(viewer, Chain.STATES, direction == Direction.RECEIVED ? null : heads.state()),
          selectCredits(viewer, direction == Direction.SENT ? null : heads.credit()),
          state -> entries.add(HistoryEntry.fromState(state, amounts)),
          credit -> entries.add(describeCredit(viewer, invoices, credit)));
      output.printResult(
          new Result(viewer.getAddress(), amounts.currency().code(), entries),
          entries.isEmpty()
              ? "No payments."
              : entries.stream()
                  .map(entry -> formatEntry(entry, amounts))
                  .collect(Collectors.joining("\n")));
    }
    return 0;
  }

  static String formatEntry(HistoryEntry entry, Amounts amounts) {
    String status =
        switch (entry.status()) {
          case PENDING -> " (pending, or already final)";
          case RECLAIMED -> " (reclaimed)";
          case FINAL, WITHDRAWAL, DELIVERED -> "";
        };
    return "%-24s %-16s %6d %16s  %s  %s%s"
        .formatted(
            entry.time(),
            Terminal.toLowerCase(entry.type()),
            entry.sequence(),
            amounts.format(entry.amount()),
            Objects.toString(entry.counterparty(), ""),
            Terminal.sanitize(entry.reference()),
            entry.late() == null ? status : " (late: the invoice had expired)")
        .stripTrailing();
  }

  private HistoryEntry describeCredit(
      ChannelViewer viewer, IssuedInvoices invoices, CreditRecord credit) {
    return readDeliveries(() -> invoices.describeCredit(viewer, credit))
        .orElseGet(
            () -> HistoryEntry.fromCredit(credit, viewer.getAmounts(), invoices.isLate(credit)));
  }

  /** The history stays readable while the ledger is down, at the cost of one timeout. */
  private <T> Optional<T> readDeliveries(Supplier<T> lookup) {
    try {
      return isLedgerSilent ? Optional.empty() : Optional.of(lookup.get());
    } catch (ApiException e) {
      if (!Futures.hasCode(e, ErrorCode.UNAVAILABLE)) {
        throw e;
      }
      isLedgerSilent = true;
      output.printProgress(
          "A payment that the ledger has delivered may be omitted, or shown as a plain deposit: "
              + e.getMessage());
      return Optional.empty();
    }
  }

  /** A zone's search omits the payments that the ledger has delivered. */
  private Iterator<CreditRecord> selectCredits(ChannelViewer viewer, @Nullable CreditRecord head) {
    String text = reference;
    if (head == null || text == null || read.delegationFile != null) {
      return select(viewer, Chain.CREDITS, head);
    }
    return Stream.concat(
            viewer.findByReference(Chain.CREDITS, text, limit).stream(),
            readDeliveries(() -> viewer.findDeliveriesByReference(text)).orElse(List.of()).stream())
        .sorted(Comparator.comparingLong(CreditRecord::getCreditSequence))
        .limit(limit)
        .iterator();
  }

  private <R> Iterator<R> select(ChannelViewer viewer, Chain<R> chain, @Nullable R head) {
    if (head == null) {
      return Collections.emptyIterator();
    }
    if (reference != null) {
      return viewer.findByReference(chain, reference, limit).iterator();
    }
    long headSequence = chain.getLink(head).sequence();
    long from = fromSequence != null ? fromSequence : Math.max(1, headSequence - limit + 1);
    return viewer.iterate(chain, from, Math.min(headSequence, from + limit - 1));
  }
}
