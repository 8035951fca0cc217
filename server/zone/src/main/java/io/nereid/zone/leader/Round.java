package io.nereid.zone.leader;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The inputs of one batch, while their signatures and proofs are verified on the workers. */
final class Round {
  /** Below this, the fixed cost of a signature batch outweighs the gain of another worker. */
  private static final int MIN_SIGNATURES_PER_TASK = 192;

  /** These take about 0.2 ms, which is less than two thread wake-ups add on a quiet machine. */
  private static final int MAX_INLINE_SIGNATURES = 16;

  /** One input. A worker writes {@code valid}, and the event loop reads it after the callback. */
  private abstract static class Input {
    boolean valid;

    abstract int countSignatures();

    /** Checks the proofs and adds the signatures, or throws {@link VerificationException}. */
    abstract void collect(SignatureBatch batch);

    /** Passes the input on, or reports its failure. */
    abstract void finish();
  }

  final List<DebitSegment> arrivals = new ArrayList<>();
  final List<CreditSegment> confirmations = new ArrayList<>();
  final List<Request> requests = new ArrayList<>();

  private final int zone;
  private final KeyRegistry registry;
  private final List<Input> inputs = new ArrayList<>();

  /** After a segment fails, the rest of its link's segments no longer continue the link. */
  private final Set<Integer> brokenArrivalLinks = new HashSet<>();

  private final Set<Integer> brokenConfirmationLinks = new HashSet<>();
  private int signatureCount;
  private int runningTasks;

  Round(int zone, KeyRegistry registry) {
    this.zone = zone;
    this.registry = registry;
  }

  int getSignatureCount() {
    return signatureCount;
  }

  void addRequest(Request request) {
    add(
        new Input() {
          @Override
          int countSignatures() {
            return 1;
          }

          @Override
          void collect(SignatureBatch batch) {
            request.submission.transfer().addTo(batch);
          }

          @Override
          void finish() {
            if (valid) {
              requests.add(request);
            } else {
              request.fail(
                  ApiError.of(
                      ErrorCode.BAD_SIGNATURE,
                      "transfer.signature is not a signature of "
                          + request.terms().sender()
                          + " on transfer.terms"));
            }
          }
        });
  }

  void addArrival(Link link, DebitSegment segment) {
    add(
        new Input() {
          @Override
          int countSignatures() {
            return 1 + segment.transfers().size();
          }

          @Override
          void collect(SignatureBatch batch) {
            SegmentSizes.requireAcceptable(SegmentSizes.estimateBytes(segment));
            collectHeader(segment.block(), link.getPeer(), batch);
            segment.rebuildTree();
            for (SignedTransfer transfer : segment.transfers()) {
              registry.requireNetwork(transfer.terms().networkId());
              if (transfer.terms().sender().zone() != link.getPeer()
                  || transfer.terms().recipient().zone() != zone) {
                throw new VerificationException(
                    "transfer " + transfer.id() + " is not on this link");
              }
              transfer.addTo(batch);
            }
          }

          @Override
          void finish() {
            if (!valid && brokenArrivalLinks.add(link.getPeer())) {
              link.rejectArrival(segment);
            } else if (!brokenArrivalLinks.contains(link.getPeer())) {
              arrivals.add(segment);
            }
          }
        });
  }

  void addConfirmation(Link link, CreditSegment segment) {
    add(
        new Input() {
          @Override
          int countSignatures() {
            return 1;
          }

          @Override
          void collect(SignatureBatch batch) {
            SegmentSizes.requireAcceptable(SegmentSizes.estimateBytes(segment));
            collectHeader(segment.block(), link.getPeer(), batch);
          }

          @Override
          void finish() {
            if (!valid && brokenConfirmationLinks.add(link.getPeer())) {
              link.rejectConfirmation(segment);
            } else if (!brokenConfirmationLinks.contains(link.getPeer())) {
              confirmations.add(segment);
            }
          }
        });
  }

  /**
   * Verifies every input, fills the three lists with the valid ones in order, then runs {@code
   * onDone}.
   */
  void verify(EventLoop loop, Runnable onDone) {
    if (signatureCount <= MAX_INLINE_SIGNATURES) {
      runningTasks++;
      finishTask(inputs, SignatureBatch.verifyGroups(inputs, Input::collect), onDone);
      return;
    }
    int taskCount = Math.clamp(signatureCount / MIN_SIGNATURES_PER_TASK, 1, loop.getWorkerCount());
    int signaturesPerTask = Math.ceilDiv(signatureCount, taskCount);
    int start = 0;
    int count = 0;
    for (int end = 1; end <= inputs.size(); end++) {
      count += inputs.get(end - 1).countSignatures();
      if (count >= signaturesPerTask || end == inputs.size()) {
        startTask(loop, inputs.subList(start, end), onDone);
        start = end;
        count = 0;
      }
    }
  }

  private void startTask(EventLoop loop, List<Input> taskInputs, Runnable onDone) {
    runningTasks++;
    loop.compute(
        () -> SignatureBatch.verifyGroups(taskInputs, Input::collect),
        valid -> finishTask(taskInputs, valid, onDone));
  }

  private void finishTask(List<Input> taskInputs, boolean[] valid, Runnable onDone) {
    for (int i = 0; i < valid.length; i++) {
      taskInputs.get(i).valid = valid[i];
    }
    if (--runningTasks == 0) {
      inputs.forEach(Input::finish);
      onDone.run();
    }
  }

  private void add(Input input) {
    inputs.add(input);
    signatureCount += input.countSignatures();
  }

  private void collectHeader(SignedHeader signed, int peer, SignatureBatch batch) {
    if (signed.header().zone() != peer) {
      throw new VerificationException(
          "the header is of zone " + signed.header().zone() + ", expected " + peer);
    }
    batch.add(
        registry.getKey(signed.header()),
        Domain.BLOCK_HEADER.encode(signed.header()),
        signed.signature());
  }
}
