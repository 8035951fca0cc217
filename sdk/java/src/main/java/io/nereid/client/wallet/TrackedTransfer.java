package io.nereid.client.wallet;

import io.nereid.client.submit.Submitter;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SplitMember;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.evidence.StateRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A signed transfer that is not in the confirmed chain yet, or that is pending and has callers. */
final class TrackedTransfer {
  final Submission submission;
  final Payment.Key key;
  final List<PaymentCall> calls = new ArrayList<>();

  /** Its latest submission; null until the transfer is durable. */
  Submitter.@Nullable Handle handle;

  /** The state, once the zone has signed it. */
  @Nullable StateRecord record;

  /** Why the zone never signs it. It takes effect once the earlier transfers are confirmed. */
  @Nullable AbandonReason abandonReason;

  /** Of a split's later member: completes once it has a record, or has left the pipeline. */
  final @Nullable CompletableFuture<Void> answer;

  private boolean wasOrphan;

  TrackedTransfer(Submission submission) {
    this.submission = submission;
    this.key = new Payment.Key(submission.terms().recipient(), submission.terms().reference());
    SplitMember member = submission.terms().split();
    this.answer = member == null || member.index() == 0 ? null : new CompletableFuture<>();
  }

  static TrackedTransfer fromOrphan(Submission submission) {
    TrackedTransfer transfer = new TrackedTransfer(submission);
    transfer.wasOrphan = true;
    return transfer;
  }

  static TrackedTransfer fromRecord(StateRecord record) {
    TrackedTransfer transfer =
        new TrackedTransfer(
            new Submission(record.state().debit().transfer(), record.state().opening()));
    transfer.record = record;
    return transfer;
  }

  Transfer terms() {
    return submission.terms();
  }

  long getSequence() {
    return terms().sequence();
  }

  void stopSending() {
    if (handle != null) {
      handle.cancel();
    }
  }

  boolean isLaterMember() {
    return answer != null;
  }

  void completeAnswer() {
    if (answer != null) {
      answer.complete(null);
    }
  }

  boolean wasOrphan() {
    return wasOrphan;
  }

  boolean mayBeSent() {
    return wasOrphan || (handle != null && handle.mayBeSent());
  }

  /** Returns true if no later outcome can change the record. */
  boolean isSettled() {
    return record != null && record.status() != StateRecord.Status.PENDING;
  }
}
