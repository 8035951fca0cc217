package io.nereid.merchant.leader;

import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.Futures;
import io.nereid.client.store.ReceivedCredits;
import io.nereid.merchant.MerchantConfig;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.evidence.CreditRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a channel's credits and saves them as exit evidence, on a thread each. One sync covers all
 * that have arrived.
 */
final class CreditFeed {
  private static final Logger LOG = LoggerFactory.getLogger(CreditFeed.class);
  private static final Duration ZONE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SEALED_ZONE_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_QUEUED_CREDITS = 16_000;

  private final ChannelViewer viewer;
  private final ChannelViewer.Subscription<CreditRecord> subscription;
  private final ReceivedCredits evidence;
  private final BlockingQueue<CreditRecord> unsaved = new ArrayBlockingQueue<>(MAX_QUEUED_CREDITS);
  private final BlockingQueue<CreditRecord> saved = new ArrayBlockingQueue<>(MAX_QUEUED_CREDITS);

  CreditFeed(MerchantConfig config, Workers workers, long cursor) {
    Connection connection = workers.openConnection(config.wallet());
    this.viewer = new ChannelViewer(connection, config.signer().toCredentials(), ZONE_TIMEOUT);
    this.subscription = viewer.subscribe(Chain.CREDITS, cursor + 1);
    this.evidence = config.wallet().getReceivedCredits(config.signer().address(), connection);
    workers.startWorker("credit-reader", this::readCredits);
    workers.startWorker("evidence-writer", this::saveEvidence);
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
      putAll(unsaved, subscription.poll(ZONE_TIMEOUT));
    } catch (ApiException e) {
      if (!Futures.hasCode(e, ErrorCode.UNAVAILABLE)) {
        throw e;
      }
      LOG.warn("The credit stream is interrupted: {}", e.getMessage());
    } catch (ZoneSealedException e) {
      LOG.error("No more credits can arrive: {}", e.getMessage());
      Thread.sleep(SEALED_ZONE_INTERVAL);
    }
  }

  private void saveEvidence() throws InterruptedException {
    List<CreditRecord> credits = takeBatch(unsaved, MAX_QUEUED_CREDITS);
    evidence.saveCredits(credits);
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
