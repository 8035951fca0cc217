package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import java.lang.classfile.Label;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of a chain as concurrent pages. With one page for each round trip, a stream would
 * never catch up with a merchant that gets thousands of credits a second. Owned by the event loop.
 */
final class PageFetch {
  static final int MAX_PAGE_LIMIT = 500;

  private final Reply<List<?>> reply;
  private final List<List<?>> pages;
  private int openCount;
  private @Nullable ApiError firstPageError;

  private PageFetch(int pageCount, Reply<List<?>> reply) {
    this.reply = reply;
    this.pages = new ArrayList<>(Collections.nCopies(pageCount, List.of()));
    this.openCount = pageCount;
  }

  /** Replies at most {@code limit} consecutive records. It fails only if the first page does. */
  static void readRecords(ChainStream.Source source, long from, int limit, Reply<List<?>> reply) {
    PageFetch fetch = new PageFetch(Math.ceilDiv(limit, MAX_PAGE_LIMIT), reply);
    for (int offset = 0; offset < limit; offset += MAX_PAGE_LIMIT) {
      source.readPage(
          from + offset,
          Math.min(MAX_PAGE_LIMIT, limit - offset),
          fetch.createReply(offset / MAX_PAGE_LIMIT));
    }
  }

  private Reply<List<?>> createReply(int index) {
    return new Reply<>() {
      private boolean isComplete;

      @Override
      public void addLabel(Label label) {
        reply.addLabel(label);
      }

      @Override
      public void succeed(List<?> records) {
        if (!isComplete) {
          isComplete = true;
          completePage(index, records);
        }
      }

      @Override
      public void fail(ApiError error) {
        if (index == 0 && !isComplete) {
          firstPageError = error;
        }
        succeed(List.of());
      }
    };
  }

  private void completePage(int index, List<?> page) {
    pages.set(index, page);
    if (--openCount > 0) {
      return;
    } else if (firstPageError != null) {
      reply.fail(firstPageError);
      return;
    }
    List<Object> records = new ArrayList<>();
    for (int next = 0; next < pages.size() && records.size() == next * MAX_PAGE_LIMIT; next++) {
      records.addAll(pages.get(next));
    }
    reply.succeed(records);
  }
}
