package io.nereid.client.rpc;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Backports;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads that take several pages of one chain. Owned by the event loop. */
public record ChainSearch<R>(ChannelReader reader, Chain<R> chain) {
  /**
   * Returns the first sequence whose element satisfies {@code condition}, or the head plus one. The
   * condition must stay true from there on, so that a binary search can find it.
   */
  public CompletableFuture<Long> findFirst(Predicate<R> condition, Deadline deadline) {
    return reader
        .readPage(chain, 1, 1, deadline.getRemaining())
        .thenCompose(
            page ->
                page.records().isEmpty() || condition.test(page.records().get(0))
                    ? CompletableFuture.completedFuture(1L)
                    : bisect(condition, 2, page.headSequence() + 1, deadline));
  }

  /** Returns exactly {@code count} elements from {@code fromSequence}, which must all exist. */
  public CompletableFuture<List<R>> readRange(long fromSequence, int count, Deadline deadline) {
    List<R> records = new ArrayList<>();
    return Futures.repeatUntilPresent(
        deadline.loop(),
        () -> {
          long next = fromSequence + records.size();
          return reader
              .readPage(chain, next, count - records.size(), deadline.getRemaining())
              .thenApply(
                  page -> {
                    if (page.records().isEmpty()) {
                      throw new ApiException(
                          ErrorCode.NOT_FOUND,
                          "the %s of %s end at sequence %d, before %d"
                              .formatted(chain, reader.getChannel(), page.headSequence(), next));
                    }
                    records.addAll(page.records());
                    return Optional.of(records).filter(unused -> records.size() >= count);
                  });
        });
  }

  /** Returns the first {@code limit} elements that have {@code reference}. */
  public CompletableFuture<List<R>> findByReference(
      String reference, int limit, Deadline deadline) {
    List<R> matches = new ArrayList<>();
    return Futures.repeatUntilPresent(
        deadline.loop(),
        () -> {
          long from =
              matches.isEmpty() ? 1 : chain.getLink(Backports.getLast(matches)).sequence() + 1;
          int pageSize = Math.min(ChannelReader.MAX_PAGE_SIZE, limit - matches.size());
          return reader
              .findByReference(chain, reference, from, pageSize, deadline.getRemaining())
              .thenApply(
                  page -> {
                    matches.addAll(page.records());
                    return Optional.of(matches)
                        .filter(unused -> page.records().isEmpty() || matches.size() >= limit);
                  });
        });
  }

  private CompletableFuture<Long> bisect(
      Predicate<R> condition, long low, long high, Deadline deadline) {
    if (low >= high) {
      return CompletableFuture.completedFuture(low);
    }
    long middle = low + (high - low) / 2;
    return readRange(middle, 1, deadline)
        .thenCompose(
            records ->
                condition.test(records.get(0))
                    ? bisect(condition, low, middle, deadline)
                    : bisect(condition, middle + 1, high, deadline));
  }
}
