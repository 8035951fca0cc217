package io.nereid.cluster.operator;

import io.nereid.client.Amounts;
import io.nereid.client.HistoryEntry;
import io.nereid.client.References;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.SupportLookup;
import io.nereid.protocol.api.SupportLookup.Answer;
import io.nereid.protocol.api.SupportLookup.ByChannel;
import io.nereid.protocol.api.SupportLookup.ByChannelPage;
import io.nereid.protocol.api.SupportLookup.ByTransfer;
import io.nereid.protocol.api.WithdrawalView;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds payments, channels and exits with a support key. Owned by the event loop. */
public record SupportClient(NetworkClient network, SigningKey key, Duration timeout) {
  /** Half of what watchtowers allow, so that the clock may be off in either direction. */
  private static final long LIFETIME_MILLIS = ReadAuthorization.MAX_LIFETIME_MILLIS / 2;

  /** The last state and the last credit of a page. */
  private static final Pattern PAGE_CURSOR = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

  /** Parses a transfer id, or an address with an optional reference. */
  public static SupportLookup.Query parseQuery(String subject, @Nullable String reference) {
    String text = subject.strip();
    if (text.matches("\\p{XDigit}{64}")) {
      if (reference != null) {
        throw new MalformedException(
            "a reference needs its merchant's address, not the transfer id " + text);
      }
      return new ByTransfer(Hash.parse(text));
    } else if (!text.toLowerCase(Locale.ROOT).startsWith("nrd1")) {
      throw new MalformedException(
          "'" + text + "' is neither a transfer id of 64 hexadecimal digits nor an address");
    }
    Address channel = Address.parse(text);
    if (channel.isLedgerAccount()) {
      throw new MalformedException(text + " is a ledger account, expected a channel");
    } else if (reference != null) {
      References.requireValid(reference);
    }
    return new ByChannel(channel, reference);
  }

  /**
   * The same, continued at the {@code next_page} of an earlier report if {@code page} is not null.
   */
  public static SupportLookup.Query parseQuery(
      String subject, @Nullable String reference, @Nullable String page) {
    SupportLookup.Query query = parseQuery(subject, reference);
    if (page == null) {
      return query;
    }
    Matcher cursor = PAGE_CURSOR.matcher(page.strip());
    if (!(query instanceof ByChannel byChannel) || reference != null || !cursor.matches()) {
      throw new MalformedException(
          "page is '"
              + page
              + "', expected the next_page of a search by address without a reference");
    }
    return new ByChannelPage(
        byChannel.channel(), Long.parseLong(cursor.group(1)), Long.parseLong(cursor.group(2)));
  }

  public CompletableFuture<SupportReport> search(SupportLookup.Query query) {
    Findings findings = new Findings();
    CompletableFuture<?> reads =
        switch (query) {
          case ByTransfer(Hash id) -> findTransfer(id, findings);
          case ByChannel byChannel -> searchChannel(byChannel, listSpellings(byChannel), findings);
          case ByChannelPage page ->
              searchChannel(new ByChannel(page.channel(), null), List.of(page), findings);
        };
    return reads
        .thenCompose(_ -> checkWithdrawals(findings))
        .thenApply(_ -> findings.toReport(query));
  }

  private CompletableFuture<?> searchChannel(
      ByChannel filter, List<? extends SupportLookup.Query> queries, Findings findings) {
    return network
        .getTopologyFollower()
        .discoverZone(filter.channel().zone(), timeout)
        .thenCompose(_ -> readChannel(filter, queries, true, findings));
  }

  private static List<ByChannel> listSpellings(ByChannel query) {
    return query.reference() == null
        ? List.of(query)
        : References.listSpellings(query.reference()).stream()
            .map(it -> new ByChannel(query.channel(), it))
            .toList();
  }

  private CompletableFuture<?> findTransfer(Hash id, Findings findings) {
    Set<Integer> checkedZones = new HashSet<>();
    int knownCount = network.getTopology().getZoneCount();
    CompletableFuture<Integer> zoneCount =
        network.fetchZoneCount(timeout).exceptionally(_ -> knownCount);
    List<NodeId> watchtowers = network.getTopology().listNames(NodeId.Role.WATCHTOWER);
    CompletableFuture<Optional<Answer>> found = new CompletableFuture<>();
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (NodeId watchtower : watchtowers) {
      requests.add(
          Futures.emptyOn(
                  ErrorCode.UNAVAILABLE,
                  fetchAnswer(network.getServer(watchtower), new ByTransfer(id)))
              .thenCompose(
                  answer -> {
                    if (answer
                        .filter(it -> it.refusal() != null || !it.states().isEmpty())
                        .isPresent()) {
                      found.complete(answer);
                    }
                    answer.ifPresent(it -> checkedZones.addAll(it.checkedZones()));
                    return zoneCount;
                  })
              .thenApply(
                  count ->
                      listUnchecked(count, checkedZones).isEmpty()
                          && found.complete(Optional.empty()))
              .exceptionally(found::completeExceptionally));
    }
    Futures.observe(
        network.getLoop(),
        Futures.joinAll(requests),
        _ -> found.complete(Optional.empty()),
        found::completeExceptionally);
    return found.thenCompose(
        answer -> {
          if (answer.isPresent()) {
            return addTransfer(id, answer.get(), findings);
          }
          List<Integer> unchecked = listUnchecked(zoneCount.join(), checkedZones);
          if (!unchecked.isEmpty()) {
            findings.warnings.add("no current watchtower of the zones " + unchecked + " answered");
          }
          return checkDeposit(id, findings);
        });
  }

  /** Watchtowers find a deposit only by its channel, which the ledger does not name. */
  private CompletableFuture<Void> checkDeposit(Hash id, Findings findings) {
    return Futures.emptyOn(ErrorCode.UNAVAILABLE, network.getLedger().findDeposit(id, timeout))
        .thenAccept(
            answer -> {
              if (answer.isEmpty()) {
                findings.warnings.add("the ledger did not say whether " + id + " is a deposit");
              } else {
                answer
                    .get()
                    .ifPresent(
                        deposit ->
                            findings.warnings.add(
                                "%s is a deposit in ledger block %d; search for its channel's address"
                                    .formatted(id, deposit.includedAt())));
              }
            });
  }

  /** Adds each withdrawal, with the status that the ledger gives it. */
  private CompletableFuture<Void> checkWithdrawals(Findings findings) {
    return Futures.joinAll(
        findings.withdrawals.stream()
            .map(
                record ->
                    Futures.emptyOn(
                            ErrorCode.UNAVAILABLE,
                            network.getLedger().findWithdrawal(record.state().debit(), timeout))
                        .thenAccept(
                            answer ->
                                findings.addWithdrawal(
                                    SupportReport.Payment.fromEntry(
                                        record.terms().sender(),
                                        HistoryEntry.fromState(record, getAmounts())),
                                    answer)))
            .toList());
  }

  private void addState(StateRecord record, Findings findings) {
    if (record.terms().isWithdrawal()) {
      findings.withdrawals.add(record);
    } else {
      findings.addPayment(record.terms().sender(), HistoryEntry.fromState(record, getAmounts()));
    }
  }

  private static List<Integer> listUnchecked(int zoneCount, Set<Integer> checkedZones) {
    return IntStream.range(0, zoneCount)
        .boxed()
        .filter(zone -> !checkedZones.contains(zone))
        .toList();
  }

  private CompletableFuture<Void> addTransfer(Hash id, Answer answer, Findings findings) {
    SupportLookup.Refusal refusal = answer.refusal();
    if (refusal != null) {
      BlockHeader header = refusal.inclusion().header();
      findings.refusal =
          new SupportReport.Refusal(
              id, Instant.ofEpochMilli(header.time()).toString(), header.zone(), refusal.reason());
      return verifyAll(
          header.zone(),
          List.of(refusal),
          (verifier, it) -> verifier.verifyRefusal(id, it.reason(), it.inclusion()));
    }
    StateRecord record = answer.states().getFirst();
    Transfer terms = record.terms();
    VerificationException.require(
        record.state().debit().transfer().id().equals(id),
        "the watchtower sent another transfer than %s",
        id);
    addState(record, findings);
    List<Address> channels =
        Stream.of(terms.sender(), terms.recipient()).filter(it -> !it.isLedgerAccount()).toList();
    int lastZone = channels.stream().mapToInt(Address::zone).max().orElseThrow();
    return network
        .getTopologyFollower()
        .discoverZone(lastZone, timeout)
        .thenCompose(
            _ ->
                verifyAll(
                    terms.sender().zone(), List.of(record), EvidenceVerifier::verifyStateRecord))
        .thenCompose(
            _ ->
                Futures.joinAll(
                    channels.stream()
                        .map(it -> new ByChannel(it, null))
                        .map(it -> readChannel(it, List.of(it), false, findings))
                        .toList()));
  }

  /** Adds the channel and its exit, which the ledger knows even if the watchtowers are lost. */
  private CompletableFuture<?> readChannel(
      ByChannel filter,
      List<? extends SupportLookup.Query> queries,
      boolean addsPayments,
      Findings findings) {
    Address channel = filter.channel();
    ServerGroup watchtowers = network.getWatchtowers(channel.zone());
    List<CompletableFuture<Answer>> answers =
        queries.stream()
            .map(
                it ->
                    fetchAnswer(watchtowers, it)
                        .thenCompose(
                            answer ->
                                verifyChannel(
                                    it instanceof ByChannel spelling ? spelling : filter, answer)))
            .toList();
    CompletableFuture<Optional<Totals>> totals =
        Futures.emptyOn(
            ErrorCode.UNAVAILABLE,
            Futures.joinAll(answers)
                .thenApply(
                    _ -> {
                      if (addsPayments) {
                        answers.forEach(answer -> addPayments(filter, answer.join(), findings));
                      }
                      return computeTotals(
                          Objects.requireNonNull(answers.getFirst().join().heads()));
                    }));
    CompletableFuture<Optional<Optional<ExitView>>> exit =
        Futures.emptyOn(ErrorCode.UNAVAILABLE, network.getLedger().findExit(channel, timeout));
    CompletableFuture<Optional<Boolean>> isSealed =
        Futures.emptyOn(
            ErrorCode.UNAVAILABLE,
            network.getLedger().getHead(timeout).thenApply(head -> head.isSealed(channel.zone())));
    return Futures.joinAll(List.of(totals, exit, isSealed))
        .thenRun(() -> findings.addChannel(channel, totals.join(), exit.join(), isSealed.join()));
  }

  private CompletableFuture<Answer> verifyChannel(ByChannel query, Answer answer) {
    ChannelEvidence heads = answer.heads();
    String reference = query.reference();
    if (heads == null) {
      throw new VerificationException("the answer about " + query.channel() + " has no heads");
    }
    List<StateRecord> states =
        Stream.concat(answer.states().stream(), Stream.ofNullable(heads.state())).toList();
    List<CreditRecord> credits =
        Stream.concat(answer.credits().stream(), Stream.ofNullable(heads.credit())).toList();
    VerificationException.require(
        Stream.concat(
                    states.stream().map(it -> it.terms().sender()),
                    credits.stream().map(it -> it.credit().state().channel()))
                .allMatch(query.channel()::equals)
            && (reference == null
                || Stream.concat(
                        answer.states().stream().map(Chain.STATES::getReference),
                        answer.credits().stream().map(Chain.CREDITS::getReference))
                    .allMatch(reference::equals)),
        "the watchtower sent a payment that does not match %s",
        query);
    int zone = query.channel().zone();
    return verifyAll(zone, states, EvidenceVerifier::verifyStateRecord)
        .thenCombine(
            verifyAll(zone, credits, EvidenceVerifier::verifyCreditRecord), (_, _) -> answer);
  }

  private void addPayments(ByChannel filter, Answer answer, Findings findings) {
    Address channel = filter.channel();
    answer.states().forEach(it -> addState(it, findings));
    answer
        .credits()
        .forEach(it -> findings.addPayment(channel, HistoryEntry.fromCredit(it, getAmounts())));
    findings.hasMore |= answer.hasMore();
    if (answer.hasMore() && filter.reference() == null) {
      findings.nextPage =
          (answer.states().isEmpty() ? 0 : answer.states().getFirst().terms().sequence() - 1)
              + "-"
              + (answer.credits().isEmpty()
                  ? 0
                  : answer.credits().getFirst().getCreditSequence() - 1);
    }
  }

  private static Totals computeTotals(ChannelEvidence heads) {
    return (heads.state() == null ? Totals.ZERO : heads.state().state().opening().totals())
        .merge(
            heads.credit() == null
                ? Totals.ZERO
                : heads.credit().credit().state().opening().totals());
  }

  private <T> CompletableFuture<Void> verifyAll(
      int zone, List<T> items, BiConsumer<EvidenceVerifier, T> check) {
    return network
        .getVerifier()
        .verifyAll(zone, items, check, Deadline.after(network.getLoop(), timeout));
  }

  private CompletableFuture<Answer> fetchAnswer(ServerGroup servers, SupportLookup.Query query) {
    long expiresAt = network.getLoop().currentTimeMillis() + LIFETIME_MILLIS;
    SupportLookup lookup =
        new SupportLookup.Terms(network.getNetworkId(), key.getPublicKey(), expiresAt, query)
            .sign(key);
    return servers.postJson("/v1/support/lookups", lookup, Answer.class, timeout);
  }

  private Amounts getAmounts() {
    return new Amounts(network.getGenesis().currency());
  }

  /** Collects the results of one search's concurrent requests. */
  private static final class Findings {
    final List<SupportReport.Payment> payments = new ArrayList<>();
    final List<SupportReport.Channel> channels = new ArrayList<>();
    final List<String> warnings = new ArrayList<>();
    final List<StateRecord> withdrawals = new ArrayList<>();
    SupportReport.@Nullable Refusal refusal;
    boolean hasMore;
    @Nullable String nextPage;

    void addPayment(Address channel, HistoryEntry entry) {
      payments.add(SupportReport.Payment.fromEntry(channel, entry));
    }

    /** An empty {@code answer} means that the ledger did not answer. */
    void addWithdrawal(
        SupportReport.Payment withdrawal, Optional<Optional<WithdrawalView>> answer) {
      if (answer.isEmpty()) {
        warnings.add("the ledger did not say whether it has paid " + withdrawal.id());
        payments.add(withdrawal.withStatus(SupportReport.Status.UNKNOWN));
        return;
      }
      boolean isPaid = answer.get().filter(WithdrawalView::paid).isPresent();
      payments.add(isPaid ? withdrawal : withdrawal.withStatus(SupportReport.Status.PENDING));
    }

    /** An empty argument means that nobody answered. */
    void addChannel(
        Address channel,
        Optional<Totals> totals,
        Optional<Optional<ExitView>> exitAnswer,
        Optional<Boolean> isSealed) {
      if (totals.isEmpty()) {
        warnings.add("no current watchtower answered about " + channel);
      }
      if (exitAnswer.isEmpty()) {
        warnings.add("the ledger did not say whether " + channel + " has an exit");
      }
      ExitView exit = exitAnswer.flatMap(it -> it).orElse(null);
      if (exit == null && isSealed.orElse(false)) {
        warnings.add(
            "the zone of "
                + channel
                + " is sealed, so the ledger may hold payments for it that only an exit shows");
      }
      if (exit != null || totals.filter(it -> !it.equals(Totals.ZERO)).isPresent()) {
        Int128 paid = exit == null ? Int128.ZERO : exit.paidTotal();
        // Unlike the chains, an exit has the ledger's deliveries.
        Int128 exitBalance = exit == null ? Int128.ZERO : exit.balance();
        Int128 balance =
            totals
                .filter(_ -> exit != null || (exitAnswer.isPresent() && !isSealed.orElse(true)))
                .map(
                    it ->
                        isSealed.orElse(false)
                            ? it.computeBalance().max(exitBalance)
                            : it.computeBalance())
                .map(it -> it.subtract(paid).max(Int128.ZERO))
                .orElse(null);
        channels.add(new SupportReport.Channel(channel, balance, totals.orElse(null), exit));
      }
    }

    SupportReport toReport(SupportLookup.Query query) {
      if (payments.isEmpty() && warnings.isEmpty() && query instanceof ByChannel) {
        warnings.add(
            "a payment that is pending, or that the ledger delivered, is found only by its payer's address or its id, and a refused one only by its id");
      }
      payments.sort(
          Comparator.comparing((SupportReport.Payment it) -> Instant.parse(it.time())).reversed());
      if (query instanceof ByTransfer && !payments.isEmpty()) {
        channels.sort(
            Comparator.comparing(it -> it.address().equals(payments.getFirst().recipient())));
      }
      return new SupportReport(payments, hasMore, nextPage, refusal, channels, warnings);
    }
  }
}
