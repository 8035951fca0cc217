package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.protocol.api.ApiException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a restore, finds the refunds that have failed in the backup and that a later retry has
 * paid. It queues them again, and their next attempt finds the payment.
 *
 * @param maxLostExpiry the zone time after which no transfer of an earlier leader is valid
 */
record RefundRecheck(
    Lease lease,
    Connection connection,
    ReadCredentials owner,
    ZoneMonitor zone,
    Instant maxLostExpiry) {
  private static final Logger LOG = LoggerFactory.getLogger(RefundRecheck.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final int PAGE_SIZE = 256;

  void recheckRefunds() throws InterruptedException {
    boolean isLastPass = zone.isSealed() || zone.getMinBlockTime() > maxLostExpiry.toEpochMilli();
    try {
      for (List<OutgoingPayment> page = listRefunds("");
          !page.isEmpty();
          page = listRefunds(page.getLast().id())) {
        List<OutgoingPayment> refunds = page;
        ChannelReader reader = createReader();
        List<OutgoingPayment> paid = refunds.stream().filter(it -> isPaid(reader, it)).toList();
        lease.runFenced(
            sql -> {
              new OutgoingPayments(sql).requeuePaidRefunds(paid);
              if (isLastPass) {
                new OutgoingPayments(sql).finishRechecks(refunds);
              }
            });
      }
    } catch (ApiException | ZoneSealedException e) {
      LOG.warn("The failed refunds cannot be looked up yet: {}", e.getMessage());
    }
    Thread.sleep(INTERVAL);
  }

  private List<OutgoingPayment> listRefunds(String afterId) {
    return lease.database().call(sql -> new OutgoingPayments(sql).listRechecks(afterId, PAGE_SIZE));
  }

  private ChannelReader createReader() {
    return connection.call(
        () ->
            zone.isSealed()
                ? connection.getNetwork().createWatchtowerReader(owner)
                : connection.getNetwork().createReader(owner));
  }

  private boolean isPaid(ChannelReader reader, OutgoingPayment refund) {
    return connection
        .await(
            () ->
                reader.findPayment(
                    refund.recipient(), refund.reference(), 1, PaymentExecutor.TIMEOUT))
        .records()
        .stream()
        .anyMatch(record -> record.terms().amount() == refund.amount());
  }
}
