package io.nereid.client.wallet;

import io.nereid.client.References;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChainSearch;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.store.WalletStore;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Copies states that the store lacks from one group of servers. Each timeout covers one request.
 */
record HistoryIndexer(EventLoop loop, ChannelReader reader, WalletStore store) {
  /**
   * Stores the payment with {@code reference}, in any spelling, if the store lacks it. Returns the
   * sequence up to which the server has searched.
   */
  CompletableFuture<Long> searchPayment(Address recipient, String reference, Duration timeout) {
    CompletableFuture<Long> searched = CompletableFuture.completedFuture(Long.MAX_VALUE);
    for (String spelling : References.listSpellings(reference)) {
      searched =
          searched.thenCombine(
              storePage(reader.findPayment(recipient, spelling, store.getGapStart(), timeout)),
              (sequence, page) -> Math.min(sequence, page.headSequence()));
    }
    return searched.thenApply(
        sequence -> {
          StateRecord first =
              store.getIndex().findPayment(recipient, References.canonicalize(reference));
          if (first != null && first.terms().sequence() <= sequence) {
            store.markFirstPayment(first);
          }
          return sequence;
        });
  }

  /** Like {@link #searchPayment}, for every refund of {@code paymentId}. */
  CompletableFuture<Long> searchRefunds(Hash paymentId, Duration timeout) {
    long[] from = {store.getGapStart()};
    return Futures.repeatUntilPresent(
        loop,
        () ->
            storePage(reader.findRefunds(paymentId, from[0], timeout))
                .thenApply(
                    page -> {
                      page.records().forEach(record -> from[0] = record.terms().sequence() + 1);
                      return Optional.of(page.headSequence())
                          .filter(unused -> page.records().isEmpty());
                    }));
  }

  /** Stores every confirmed state that the store lacks. */
  CompletableFuture<Void> indexGap(Duration timeout) {
    return indexRange(store.getGapStart(), store.getGapEnd(), timeout);
  }

  /** Stores the states up to {@code headSequence} that have an orphan's sequence. */
  CompletableFuture<Void> indexOrphans(long headSequence, Duration timeout) {
    LongSummaryStatistics sequences =
        store.getOrphans().listAll().stream()
            .mapToLong(orphan -> orphan.terms().sequence())
            .filter(sequence -> sequence <= headSequence)
            .summaryStatistics();
    return indexRange(sequences.getMin(), sequences.getMax(), timeout);
  }

  /** Decides every orphan of a chain that has ended, which {@code reader} must serve in full. */
  CompletableFuture<Void> resolveOrphansAtEnd(Duration timeout) {
    return store
        .commitAfter(reader.getEvidence(timeout), store::mergeEvidence)
        .thenCompose(unused -> indexOrphans(store.getLatestSequence(), timeout))
        .thenCompose(
            unused ->
                store.commitAfter(
                    CompletableFuture.<Void>completedFuture(null),
                    ignored -> store.getOrphans().removeAfter(store.getLatestSequence())));
  }

  /** Stores the current status of each pending state. */
  CompletableFuture<Void> indexPendingStates(Duration timeout) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (StateRecord pending : store.listPendingStates()) {
      long sequence = pending.terms().sequence();
      done = done.thenCompose(unused -> indexState(sequence, timeout));
    }
    return done;
  }

  /** Stores the current status of the state {@code sequence}. */
  CompletableFuture<Void> indexState(long sequence, Duration timeout) {
    return indexRange(sequence, sequence, timeout);
  }

  /** Stores what the server has of the {@code count} states from {@code from}, with one request. */
  CompletableFuture<Chain.Page<StateRecord>> indexPage(long from, int count, Duration timeout) {
    return storePage(reader.readPage(Chain.STATES, from, count, timeout));
  }

  /** Like {@link #indexState}, and returns true if the server knew whether the state is final. */
  CompletableFuture<Boolean> confirmState(long sequence, Duration timeout) {
    return storePage(reader.readPage(Chain.STATES, sequence, 1, timeout))
        .thenApply(page -> !page.records().isEmpty() && !page.isFinalityUnknown());
  }

  private CompletableFuture<Void> indexRange(long from, long to, Duration timeout) {
    if (from > to) {
      return CompletableFuture.completedFuture(null);
    }
    long[] next = {from};
    return Futures.repeatUntilPresent(
            loop,
            () -> {
              long start = next[0];
              int count = (int) Math.min(ChannelReader.MAX_PAGE_SIZE, to - start + 1);
              next[0] += count;
              return store
                  .commitAfter(
                      new ChainSearch<>(reader, Chain.STATES)
                          .readRange(start, count, Deadline.after(loop, timeout)),
                      records -> {
                        records.forEach(store::putState);
                        store.shrinkGap(start, start + count - 1);
                      })
                  .thenApply(records -> Optional.of(records).filter(unused -> next[0] > to));
            })
        .thenApply(unused -> null);
  }

  private CompletableFuture<Chain.Page<StateRecord>> storePage(
      CompletableFuture<Chain.Page<StateRecord>> read) {
    return store.commitAfter(read, page -> page.records().forEach(store::putState));
  }
}
