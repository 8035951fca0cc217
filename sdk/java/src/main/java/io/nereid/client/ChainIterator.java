package io.nereid.client;

import io.nereid.client.rpc.ChainSearch;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Iterates over a range of a chain in bounded memory, reading a few pages ahead. */
final class ChainIterator<R> implements Iterator<R> {
  private static final int PREFETCHED_PAGES = 3;

  private final Connection connection;
  private final ChainSearch<R> search;
  private final long toSequence;
  private final Duration timeout;
  private final Consumer<List<R>> pageObserver;
  private final Deque<CompletableFuture<List<R>>> pages = new ArrayDeque<>();
  private Iterator<R> page = Collections.emptyIterator();
  private long nextSequence;
  private long nextRequestedSequence;
  private @Nullable Hash priorHash;

  ChainIterator(
      Connection connection,
      ChainSearch<R> search,
      long fromSequence,
      long toSequence,
      Duration timeout,
      Consumer<List<R>> pageObserver) {
    this.pageObserver = pageObserver;
    Ranges.requirePositive("from", fromSequence);
    this.connection = connection;
    this.search = search;
    this.toSequence = toSequence;
    this.timeout = timeout;
    this.nextSequence = fromSequence;
    this.nextRequestedSequence = fromSequence;
  }

  @Override
  public boolean hasNext() {
    return nextSequence <= toSequence;
  }

  @Override
  public R next() {
    if (!hasNext()) {
      throw new NoSuchElementException("the range ends at sequence " + toSequence);
    }
    if (!page.hasNext()) {
      while (pages.size() < PREFETCHED_PAGES && nextRequestedSequence <= toSequence) {
        requestPage();
      }
      List<R> records = connection.join(pages.getFirst());
      pageObserver.accept(records);
      priorHash =
          search.reader().requireConsecutive(search.chain(), records, nextSequence, priorHash);
      pages.removeFirst();
      page = records.iterator();
    }
    nextSequence++;
    return page.next();
  }

  private void requestPage() {
    long from = nextRequestedSequence;
    int count = (int) Math.min(ChannelReader.MAX_PAGE_SIZE, toSequence - from + 1);
    nextRequestedSequence += count;
    pages.add(
        connection.submit(
            () ->
                search.readRange(
                    from, count, Deadline.after(connection.getNetwork().getLoop(), timeout))));
  }
}
