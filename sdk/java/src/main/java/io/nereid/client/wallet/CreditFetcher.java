package io.nereid.client.wallet;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChainSearch;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.store.StoredCredits;
import io.nereid.client.store.WalletStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the newest credit that the zone's books on the ledger cover, and all later ones. Without
 * them, an exit from a lost zone cannot add deliveries.
 */
record CreditFetcher(NetworkClient network, WalletStore store, ChannelReader reader) {
  /** This many credits are cheaper to read than a ledger head of 48 zones. */
  private static final int FIRST_PAGE_SIZE = 16;

  /** With more stored credits, a newer ledger head is read to discard the covered ones. */
  private static final int PRUNING_CREDIT_COUNT = 256;

  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Reads backwards from the latest stored credit. That credit alone proves the balance, so a
   * failed read only ends the fetch, and the next one continues.
   */
  CompletableFuture<Void> fetchMissingCredits(Deadline deadline) {
    StoredCredits credits = store.getCredits();
    long latestSequence = store.getCreditSequence();
    boolean needsHead =
        latestSequence - credits.findCompleteSequence() > FIRST_PAGE_SIZE
            || latestSequence - credits.getFirstSequence() > PRUNING_CREDIT_COUNT;
    if (!needsHead && credits.findCompleteSequence() >= latestSequence) {
      return CompletableFuture.completedFuture(null);
    }
    // An older head only selects more credits.
    CompletableFuture<?> head =
        needsHead
            ? network
                .fetchHeadFromZone(reader.getChannel().zone(), deadline.clamp(HEAD_TIMEOUT))
                .exceptionally(unused -> null)
            : CompletableFuture.completedFuture(null);
    return store
        .commitAfter(head, unused -> credits.discardCovered(getBooksHeight()))
        .thenCompose(unused -> fetchPages(latestSequence, FIRST_PAGE_SIZE, deadline));
  }

  /** Returns the zone's books in the newest ledger head that is known, or 0. */
  long getBooksHeight() {
    int zone = reader.getChannel().zone();
    return network
        .getVerifier()
        .findHead()
        .filter(head -> head.hasZone(zone))
        .map(head -> head.getZone(zone).booksHeight())
        .orElse(0L);
  }

  private CompletableFuture<Void> fetchPages(long maxSequence, int pageSize, Deadline deadline) {
    StoredCredits credits = store.getCredits();
    long to = credits.findLastMissingSequence(maxSequence);
    if (to == 0 || deadline.isExpired()) {
      return CompletableFuture.completedFuture(null);
    }
    long from = Math.max(credits.findCompleteSequence() + 1, to - pageSize + 1);
    Deadline pageDeadline = Deadline.after(network.getLoop(), deadline.clamp(PAGE_TIMEOUT));
    return store
        .commitAfter(
            new ChainSearch<>(reader, Chain.CREDITS)
                .readRange(from, (int) (to - from + 1), pageDeadline),
            page -> {
              StoredCredits.selectForExit(page, getBooksHeight()).forEach(credits::add);
              if (StoredCredits.getHeight(page.get(0)) <= getBooksHeight()) {
                credits.discardCovered(getBooksHeight());
              }
            })
        .handle((unused, failure) -> failure == null)
        .thenCompose(
            isStored ->
                isStored
                    ? fetchPages(
                        from - 1, Math.min(4 * pageSize, ChannelReader.MAX_PAGE_SIZE), deadline)
                    : CompletableFuture.completedFuture(null));
  }
}
