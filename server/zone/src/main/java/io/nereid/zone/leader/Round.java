package io.nereid.zone.leader;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.zone.ZoneLimits;
import java.util.ArrayList;
import java.util.List;

/**
 * The inputs of one zone's batch, while the {@link RoundVerifier} checks their signatures and
 * proofs.
 */
final class Round {
  final List<DebitSegment> arrivals = new ArrayList<>();
  final List<CreditSegment> confirmations = new ArrayList<>();
  final List<Request> requests = new ArrayList<>();

  private final int zone;
  private final KeyRegistry registry;
  private final RoundVerifier verifier;

  /** For each input, what passes it on or reports its failure. */
  private final List<Runnable> completions = new ArrayList<>();

  private int takenRequestCount;
  private int requestCount;
  private int arrivedCount;
  private int confirmedCount;
  private long segmentBytes;

  Round(int zone, KeyRegistry registry, RoundVerifier verifier) {
    this.zone = zone;
    this.registry = registry;
    this.verifier = verifier;
  }

  boolean hasRequestCapacity() {
    return requestCount < ZoneLimits.MAX_SUBMISSIONS;
  }

  /** Includes those that fail. */
  int countTakenRequests() {
    return takenRequestCount;
  }

  boolean hasArrivalCapacity() {
    return arrivedCount < ZoneLimits.MAX_SEGMENT_TRANSFERS
        && segmentBytes < SegmentSizes.BATCH_BYTES;
  }

  boolean hasConfirmationCapacity() {
    return confirmedCount < ZoneLimits.MAX_SEGMENT_TRANSFERS
        && segmentBytes < SegmentSizes.BATCH_BYTES;
  }

  void addRequest(Request request) {
    // A grant is no larger than a transfer, so this count also bounds the batch's size.
    int signatureCount = request.submission.transfer().countSignatures();
    requestCount += signatureCount;
    takenRequestCount++;
    Submission submission = request.submission;
    RoundVerifier.Check check =
        verifier.addCheck(signatureCount, batch -> collectSubmission(submission, batch));
    RoundVerifier.Check recipient = verifier.addKeyCheck(request.terms().recipient().key());
    completions.add(
        () -> {
          if (check.isValid()) {
            request.isRecipientValid = recipient.isValid();
            requests.add(request);
          } else {
            request.fail(createError(submission));
          }
        });
  }

  void addArrival(Link link, DebitSegment segment) {
    arrivedCount += segment.transfers().size();
    segmentBytes += SegmentSizes.estimateBytes(segment);
    int peer = link.getPeer();
    RoundVerifier.Check header = verifier.addHeaderCheck(registry, peer, segment.block());
    RoundVerifier.Check body =
        verifier.addCheck(segment.transfers().size(), batch -> collectDebits(peer, segment, batch));
    int rejectionCount = link.getArrivalRejectionCount();
    completions.add(
        () -> {
          // After a segment fails, the ones that were taken behind it no longer continue the link.
          if (link.getArrivalRejectionCount() != rejectionCount) {
            return;
          }
          if (header.isValid() && body.isValid()) {
            arrivals.add(segment);
          } else {
            link.rejectArrival(segment);
          }
        });
  }

  void addConfirmation(Link link, CreditSegment segment) {
    confirmedCount += segment.credits().size();
    segmentBytes += SegmentSizes.estimateBytes(segment);
    int peer = link.getPeer();
    RoundVerifier.Check header = verifier.addHeaderCheck(registry, peer, segment.block());
    RoundVerifier.Check body =
        verifier.addCheck(
            0, _ -> SegmentSizes.requireAcceptable(SegmentSizes.estimateBytes(segment)));
    int rejectionCount = link.getConfirmationRejectionCount();
    completions.add(
        () -> {
          if (link.getConfirmationRejectionCount() != rejectionCount) {
            return;
          }
          if (header.isValid() && body.isValid()) {
            confirmations.add(segment);
          } else {
            link.rejectConfirmation(segment);
          }
        });
  }

  /** After the verification, fills the three lists with the valid inputs, in order. */
  void collectResults() {
    completions.forEach(Runnable::run);
  }

  private static void collectSubmission(Submission submission, SignatureBatch batch) {
    if (!submission.terms().isOpenedBy(submission.opening())) {
      throw new VerificationException("the opening does not match next_state_hash");
    }
    submission.transfer().addTo(batch);
  }

  /** Returns why {@link #collectSubmission} or the signatures have failed. */
  private static ApiError createError(Submission submission) {
    Transfer terms = submission.terms();
    if (!terms.isOpenedBy(submission.opening())) {
      return ApiError.of(
          ErrorCode.MALFORMED,
          "next_state_hash "
              + terms.nextStateHash()
              + " is not the hash of the terms and the opening");
    }
    return ApiError.of(
        ErrorCode.BAD_SIGNATURE,
        "transfer.signature is not a signature of "
            + terms.sender()
            + (terms.grantId() == null ? "" : ", through transfer.grants,")
            + " on transfer.terms");
  }

  private void collectDebits(int peer, DebitSegment segment, SignatureBatch batch) {
    SegmentSizes.requireAcceptable(SegmentSizes.estimateBytes(segment));
    segment.rebuildTree();
    for (SignedTransfer transfer : segment.transfers()) {
      registry.requireNetwork(transfer.terms().networkId());
      if (transfer.terms().sender().zone() != peer || transfer.terms().recipient().zone() != zone) {
        throw new VerificationException("transfer " + transfer.id() + " is not on this link");
      }
      transfer.addTo(batch);
    }
  }
}
