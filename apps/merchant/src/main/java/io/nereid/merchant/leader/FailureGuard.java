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
  private volatile boolean isChecked;
  private boolean isRetiredTokenMarked;

  FailureGuard(Lease lease, ZoneMarkers markers, ZoneMonitor zone, StartupQueue startupQueue) {
    this.lease = lease;
    this.markers = markers;
    this.zone = zone;
    this.startupQueue = startupQueue;
    this.revocations = new KeyRevocations(lease.database(), markers);
  }

  /** Discards the snapshot if no restore preceded the start. A standby must check that too. */
  static void checkStartupQueue(StartupQueue startupQueue, ZoneMarkers markers) {
    String token = startupQueue.findToken();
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
    return (failures.isEmpty() && outcomes.stream().noneMatch(FailureGuard::mayBePaidRetry))
            || zone.isSealed()
            || recordFailures(failures)
        ? outcomes
        : outcomes.stream()
            .map(
                payment ->
                    isUnpaid(payment)
                        ? payment.withOutcome(OutgoingPayment.Status.QUEUED, payment.reason(), null)
                        : payment)
            .toList();
  }

  private synchronized boolean runCheck() {
    if (isChecked) {
      return true;
    }
    try {
      revocations.importRevocations();
      String token = lease.database().call(sql -> new RestoreTokens(sql).readCurrentToken());
      boolean isRestored = markers.hasMarker(PREFIX + token);
      if (isRestored) {
        markRetiredToken();
      }
      long creditSequence = isRestored ? readCreditSequence() : 0;
      Instant maxLostExpiry = zone.getNetworkTime().plus(PaymentExecutor.TIMEOUT);
      lease.runFenced(
          sql -> {
            if (new RestoreTokens(sql).applyCheck(isRestored, creditSequence, startupQueue)) {
              LOG.warn(
                  "The database was restored; the unpaid ones of its queued payments will fail");
              new OutgoingPayments(sql).recoverAttempts(maxLostExpiry);
            }
          });
      startupQueue.discardSnapshot();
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
      LOG.warn(
          "The failure of {} payments waits for the zone: {}", failures.size(), e.getMessage());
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
      markers.setMarker(
          PREFIX + lease.database().call(sql -> new RestoreTokens(sql).readRetiredToken()));
      isRetiredTokenMarked = true;
    }
  }

  /** A backup may have it as failed, so a restore must be noticed after it too. */
  private static boolean mayBePaidRetry(OutgoingPayment payment) {
    return payment.kind() == OutgoingPayment.Kind.REFUND
        && payment.status() == OutgoingPayment.Status.FINAL
        && payment.attemptCount() > 1;
  }

  /** A reclaimed payment has failed too, but the chain already keeps it from being paid again. */
  private static boolean isUnpaid(OutgoingPayment payment) {
    return payment.status() == OutgoingPayment.Status.FAILED && payment.transferId() == null;
  }
}
