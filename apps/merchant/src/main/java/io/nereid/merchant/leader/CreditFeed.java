package io.nereid.merchant.leader;

import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.store.ReceivedCredits;
import io.nereid.merchant.MerchantConfig;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitEvidence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a channel's credits and saves them as exit evidence, on a thread each. One sync covers all
 * that have arrived.
 */
final class CreditFeed {
  private static final Logger LOG = LoggerFactory.getLogger(CreditFeed.class);
  private static final Duration ZONE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SEALED_ZONE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_QUEUED_CREDITS = 16_000;

  private final Connection connection;
  private final ChannelViewer viewer;
  private final ChannelViewer.Subscription<CreditRecord> subscription;
  private final ReceivedCredits evidence;
  private final DrawChallenger challenger;
  private final BlockingQueue<CreditRecord> unsaved = new ArrayBlockingQueue<>(MAX_QUEUED_CREDITS);
  private final BlockingQueue<CreditRecord> saved = new ArrayBlockingQueue<>(MAX_QUEUED_CREDITS);

  /** Owned by the thread of {@link #readCredits}. */
  private long nextSequence;

  private @Nullable ChannelViewer watchtowers;

  CreditFeed(MerchantConfig config, Workers workers, DrawChallenger challenger, long cursor) {
    this.challenger = challenger;
    this.nextSequence = cursor + 1;
    this.connection = workers.openConnection(config.wallet());
    this.viewer = new ChannelViewer(connection, config.signer().toCredentials(), ZONE_TIMEOUT);
    this.subscription = viewer.subscribe(Chain.CREDITS, nextSequence);
    this.evidence = config.wallet().getReceivedCredits(config.signer().address(), connection);
    workers.startWorker("credit-reader", this::readCredits);
    workers.startWorker("evidence-writer", this::saveEvidence);
  }

  Connection getConnection() {
    return connection;
  }

  ChannelViewer getViewer() {
    return viewer;
  }

  /**
   * Returns the next 1 to {@code limit} credits. Store, then report: the merchant can exit with
   * each.
   */
  List<CreditRecord> takeCredits(int limit) throws InterruptedException {
    return takeBatch(saved, limit);
  }

  private void readCredits() throws InterruptedException {
    try {
      List<CreditRecord> credits =
          watchtowers == null ? subscription.poll(ZONE_TIMEOUT) : pollWatchtowers(watchtowers);
      nextSequence += credits.size();
      putAll(unsaved, credits);
    } catch (ApiException e) {
      if (!Futures.hasCode(e, ErrorCode.UNAVAILABLE)) {
        throw e;
      }
      LOG.warn("The credit stream is interrupted: {}", e.getMessage());
    } catch (ZoneSealedException e) {
      LOG.error("The last credits come from the watchtowers: {}", e.getMessage());
      subscription.close();
      watchtowers = viewer.withWatchtowers();
    }
  }

  /** It never stops, since a watchtower may lag, or return with later blocks. */
  private List<CreditRecord> pollWatchtowers(ChannelViewer source) throws InterruptedException {
    List<CreditRecord> credits =
        source.readPage(Chain.CREDITS, nextSequence, ChannelReader.MAX_PAGE_SIZE).records();
    if (credits.isEmpty()) {
      Thread.sleep(SEALED_ZONE_INTERVAL);
    }
    return credits;
  }

  private void saveEvidence() throws InterruptedException {
    List<CreditRecord> credits = takeBatch(unsaved, MAX_QUEUED_CREDITS);
    evidence.saveCredits(credits);
    List<DebitEvidence> draws =
        credits.stream()
            .map(CreditRecord::debit)
            .filter(Objects::nonNull)
            .filter(debit -> debit.transfer().hasPayeeSigner())
            .toList();
    if (!draws.isEmpty()) {
      challenger.saveDraws(draws);
    }
    putAll(saved, credits);
  }

  private static void putAll(BlockingQueue<CreditRecord> queue, List<CreditRecord> credits)
      throws InterruptedException {
    for (CreditRecord credit : credits) {
      queue.put(credit);
    }
  }

  private static List<CreditRecord> takeBatch(BlockingQueue<CreditRecord> queue, int limit)
      throws InterruptedException {
    List<CreditRecord> batch = new ArrayList<>(List.of(queue.take()));
    // Lets the producer add the rest of its block, which would otherwise wait for a second sync.
    Thread.sleep(1);
    queue.drainTo(batch, limit - 1);
    return batch;
  }
}
