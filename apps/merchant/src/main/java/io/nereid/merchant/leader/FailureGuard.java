package io.nereid.merchant.leader;

import io.nereid.client.ChannelViewer;
import io.nereid.client.ZoneSealedException;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.RestoreTokens;
import io.nereid.merchant.store.StartupQueue;
import io.nereid.protocol.api.ApiException;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a payment that was reported as failed from being paid after a restore, even of the wallets.
 * Before a failure is reported, one transaction cancels the payment and retires the database's
 * token, and the zone gets that token's marker. So each backup has the cancellation or a marked
 * token, and a crash between the steps looks like no restore. A sealed zone pays nothing, and needs
 * no marker. Thread-safe.
 */
final class FailureGuard {
  private static final Logger LOG = LoggerFactory.getLogger(FailureGuard.class);
  private static final String PREFIX = "restore-token ";

  private final Lease lease;
  private final ZoneMarkers markers;
  private final ZoneMonitor zone;
  private final StartupQueue startupQueue;
  private final KeyRevocations revocations;
  private final KeySpending spending;
  private volatile boolean isChecked;
  private boolean isRetiredTokenMarked;

  FailureGuard(
      Lease lease,
      ZoneMarkers markers,
      ZoneMonitor zone,
      StartupQueue startupQueue,
      KeySpending spending) {
    this.spending = spending;
    this.lease = lease;
    this.markers = markers;
    this.zone = zone;
    this.startupQueue = startupQueue;
    this.revocations = new KeyRevocations(lease.database(), markers);
  }

  /** Discards the snapshot if no restore preceded the start. A standby must check that too. */
  static void checkStartupQueue(StartupQueue startupQueue, ZoneMarkers markers) {
    Long token = startupQueue.findToken();
    if (token != null && !markers.hasMarker(PREFIX + token)) {
      startupQueue.discardSnapshot();
    }
  }

  /** Returns true once the zone has shown whether the database was restored. Pay nothing before. */
  boolean checkDatabase() {
    return isChecked || zone.isSealed() || runCheck();
  }

  /** Returns {@code outcomes}. Failures are deferred while the zone cannot record them. */
  List<OutgoingPayment> protectFailures(List<OutgoingPayment> outcomes) {
    List<OutgoingPayment> failures = outcomes.stream().filter(FailureGuard::isUnpaid).toList();
    return failures.isEmpty() || zone.isSealed() || recordFailures(failures)
        ? outcomes
        : outcomes.stream()
            .map(
                payment ->
                    isUnpaid(payment)
                        ? payment.withOutcome(OutgoingPayment.Status.QUEUED, payment.reason(), null)
                        : payment)
            .toList();
  }

  /**
   * Returns true if the retries among {@code attempts} may be paid. A backup may have one as
   * failed, so a restore must be noticed once its money can have left.
   */
  boolean protectRetries(List<OutgoingPayments.Attempt> attempts) {
    List<OutgoingPayment> retries =
        attempts.stream()
            .filter(OutgoingPayments.Attempt::isUnmarkedRetry)
            .map(OutgoingPayments.Attempt::payment)
            .toList();
    if (retries.isEmpty() || zone.isSealed()) {
      return true;
    }
    if (!recordFailures(List.of())) {
      return false;
    }
    lease.runFenced(sql -> new OutgoingPayments(sql).saveMarkedRetries(retries));
    return true;
  }

  private synchronized boolean runCheck() {
    if (isChecked) {
      return true;
    }
    try {
      revocations.importRevocations();
      List<String> cancelledPayouts =
          new PayoutCancellations(lease.database(), markers).listLostCancellations();
      long token = lease.database().call(sql -> new RestoreTokens(sql).readCurrentToken());
      long unmarkedToken = findUnmarkedToken(token);
      boolean isRestored = unmarkedToken > token;
      long creditSequence = isRestored ? readCreditSequence() : 0;
      Instant maxLostExpiry = zone.getNetworkTime().plus(PaymentExecutor.TIMEOUT);
      lease.runFenced(
          sql -> {
            if (isRestored) {
              LOG.warn(
                  "The database was restored; the unpaid ones of its queued payments will fail");
              new RestoreTokens(sql).repairDatabase(unmarkedToken, creditSequence, startupQueue);
            }
            cancelledPayouts.forEach(new OutgoingPayments(sql)::cancelPayout);
            if (isRestored || !cancelledPayouts.isEmpty()) {
              new OutgoingPayments(sql).recoverAttempts(maxLostExpiry);
            }
            new RestoreTokens(sql).finishCheck();
          });
      startupQueue.discardSnapshot();
      spending.recheckQueuedRequests(lease);
      isChecked = true;
    } catch (ApiException | ZoneSealedException e) {
      LOG.warn("Payments wait for the zone: {}", e.getMessage());
    }
    return isChecked;
  }

  private synchronized boolean recordFailures(List<OutgoingPayment> failures) {
    try {
      markRetiredToken();
      lease.runFenced(
          sql -> {
            new OutgoingPayments(sql).cancelPayments(failures);
            new RestoreTokens(sql).retireToken();
          });
      isRetiredTokenMarked = false;
      markRetiredToken();
      return true;
    } catch (ApiException | ZoneSealedException e) {
      LOG.warn("A payment's failure or retry waits for the zone: {}", e.getMessage());
      return false;
    }
  }

  /** The monitor's sample may predate an outage that has just ended. */
  private long readCreditSequence() {
    return new ChannelViewer(
            markers.connection(), markers.signer().toCredentials(), PaymentExecutor.TIMEOUT)
        .getView()
        .creditSequence();
  }

  private void markRetiredToken() {
    if (!isRetiredTokenMarked) {
      long token = lease.database().call(sql -> new RestoreTokens(sql).readRetiredToken());
      if (token >= 0) {
        markers.setMarker(PREFIX + token);
      }
      isRetiredTokenMarked = true;
    }
  }

  /** Returns the lowest token from {@code first} that has no marker. */
  private long findUnmarkedToken(long first) {
    long marked = first - 1;
    long step = 1;
    for (; markers.hasMarker(PREFIX + (marked + step)); step *= 2) {
      marked += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (markers.hasMarker(PREFIX + (marked + step))) {
        marked += step;
      }
    }
    return marked + 1;
  }

  /** A reclaimed payment has failed too, but the chain already keeps it from being paid again. */
  private static boolean isUnpaid(OutgoingPayment payment) {
    return payment.status() == OutgoingPayment.Status.FAILED && payment.transferId() == null;
  }
}
