package io.nereid.client.wallet;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.SplitMember;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the members of a split. The rest of the wallet treats the first as the payment, since the
 * zone debits all or none. Their credits are not atomic, so this decides when the whole is final.
 */
record SplitTracker(WalletContext wallet, Pipeline pipeline) {
  /** By then, the zone has answered a submission as pending. */
  private static final Duration MAX_ANSWER_WAIT = Duration.ofSeconds(3);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Turns the result of a first member into that of its split, once final or at the deadline. */
  CompletableFuture<PaymentResult> waitForMembers(PaymentResult result, Deadline deadline) {
    if (result.status() != PaymentResult.Status.FINAL) {
      return CompletableFuture.completedFuture(result);
    }
    Transfer first = Objects.requireNonNull(result.debit()).terms();
    EventLoop loop = wallet.getLoop();
    CompletableFuture<Void> answers =
        pipeline.waitForMembers(first.sequence(), first.sequence() + getCount(first) - 1);
    return Futures.limitWait(loop, answers, deadline.clamp(MAX_ANSWER_WAIT))
        .exceptionally(unused -> null)
        .thenCompose(
            unused ->
                Futures.repeatUntilPresent(
                    loop,
                    () ->
                        readMembers(result, deadline)
                            .thenCompose(
                                whole ->
                                    whole.status() == PaymentResult.Status.FINAL
                                            || deadline.isExpired()
                                        ? CompletableFuture.completedFuture(Optional.of(whole))
                                        : Futures.delay(loop, deadline.clamp(POLL_INTERVAL))
                                            .thenApply(ignored -> Optional.empty()))));
  }

  /** Like {@link #describeStored}, after one attempt to read the members that are not settled. */
  CompletableFuture<PaymentResult> readMembers(PaymentResult result, Deadline deadline) {
    Transfer terms = Objects.requireNonNull(result.debit()).terms();
    CompletableFuture<?> read =
        isSettled(terms) || deadline.isExpired()
            ? CompletableFuture.completedFuture(null)
            : indexMembers(terms, deadline.clamp(READ_TIMEOUT));
    return wallet
        .store()
        .commitAfter(read.handle((unused, ignored) -> result), unused -> {})
        .thenApply(this::describeStored);
  }

  /** Turns the result of a first member into that of its split, by the stored states. */
  PaymentResult describeStored(PaymentResult result) {
    Transfer terms = Objects.requireNonNull(result.debit()).terms();
    boolean isFirst = terms.split() != null && terms.split().index() == 0;
    return isFirst && result.status() == PaymentResult.Status.FINAL && !isSettled(terms)
        ? result.withPendingPart()
        : result;
  }

  /** Returns the split of {@code member}, if each part is stored or among {@code unanswered}. */
  @Nullable Split findSplit(Transfer member, List<Transfer> unanswered) {
    SplitMember position = Objects.requireNonNull(member.split());
    List<Transfer> members = new ArrayList<>();
    for (int index = 0; index < position.count(); index++) {
      SplitMember expected = new SplitMember(index, position.count(), position.hash());
      StateRecord stored = findMember(member, index);
      Stream.concat(Stream.ofNullable(stored).map(StateRecord::terms), unanswered.stream())
          .filter(terms -> expected.equals(terms.split()))
          .findFirst()
          .ifPresent(members::add);
    }
    return members.size() == position.count() ? Split.fromMembers(members) : null;
  }

  /** Returns the whole payment of {@code terms} if that is known, and otherwise this part. */
  Payment toPayment(Transfer terms, List<Transfer> unanswered) {
    Split split = terms.split() == null ? null : findSplit(terms, unanswered);
    try {
      return split == null ? Payment.fromTransfer(terms) : Payment.fromSplit(split);
    } catch (MalformedException e) {
      // A stolen device can sign a split that no wallet would.
      return Payment.fromTransfer(terms);
    }
  }

  private CompletableFuture<?> indexMembers(Transfer member, Duration timeout) {
    if (!member.sender().equals(wallet.owner().channel())) {
      return Futures.joinAll(
          listMembers(member).stream()
              .filter(record -> record != null && record.status() == StateRecord.Status.PENDING)
              .map(record -> wallet.otherChannels().refreshState(record.terms(), timeout))
              .toList());
    }
    long from = getFirstSequence(member);
    int count = getCount(member);
    Duration share = timeout.dividedBy(2);
    return wallet
        .zoneHistory()
        .indexPage(from, count, share)
        .exceptionallyCompose(unused -> wallet.watchtowerHistory().indexPage(from, count, share));
  }

  private boolean isSettled(Transfer member) {
    return listMembers(member).stream()
        .allMatch(record -> record != null && record.status() != StateRecord.Status.PENDING);
  }

  private List<@Nullable StateRecord> listMembers(Transfer member) {
    List<@Nullable StateRecord> records = new ArrayList<>();
    for (int index = 0; index < getCount(member); index++) {
      records.add(findMember(member, index));
    }
    return records;
  }

  private @Nullable StateRecord findMember(Transfer member, int index) {
    return wallet.store().findSplitMember(member.sender(), getFirstSequence(member) + index);
  }

  private static long getFirstSequence(Transfer member) {
    return member.sequence() - Objects.requireNonNull(member.split()).index();
  }

  private static int getCount(Transfer member) {
    return Objects.requireNonNull(member.split()).count();
  }
}
