package io.nereid.testkit.check.probe;

import io.nereid.client.rpc.Futures;
import io.nereid.cluster.operator.AuditClient;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Cancellable;
import io.nereid.testkit.check.HistoryChecker;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Records every ledger block, and an audit each second. */
public final class LedgerProbe {
  private static final Duration BLOCK_PERIOD = Duration.ofMillis(200);
  private static final Duration AUDIT_PERIOD = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int PAGE_SIZE = 100;

  private final ProbeContext context;
  private final HistoryChecker checker;
  private long auditCount;

  public LedgerProbe(ProbeContext context) {
    this.context = context;
    this.checker = context.checker();
  }

  public Cancellable start() {
    AuditClient auditClient = new AuditClient(context.network());
    Cancellable blocks = context.repeatStep("a ledger read", BLOCK_PERIOD, this::readBlocks);
    Cancellable audits =
        context.repeatStep(
            "an audit",
            AUDIT_PERIOD,
            () -> auditClient.fetchNewest(TIMEOUT).whenComplete(this::recordAudit));
    return () -> {
      blocks.cancel();
      audits.cancel();
    };
  }

  /** Records the blocks up to the ledger's head, and returns that head. */
  public CompletableFuture<LedgerHead> readBlocks() {
    return Futures.repeatUntilPresent(context.getLoop(), this::readPage);
  }

  /** Records a cut that holds every payment so far. */
  public CompletableFuture<Void> readNextAudit(Duration timeout) {
    return new AuditClient(context.network())
        .fetchNext(timeout)
        .thenAccept(checker::recordCompleteAudit)
        .thenRun(() -> auditCount++);
  }

  public long getAuditCount() {
    return auditCount;
  }

  /** The page overlaps the last one, so a ledger that lost or replaced its head is caught. */
  private CompletableFuture<Optional<LedgerHead>> readPage() {
    long knownHeight = checker.getLedgerHeight();
    return context
        .network()
        .getLedger()
        .readBlocks(Math.max(1, knownHeight), PAGE_SIZE, TIMEOUT)
        .thenApply(
            page -> {
              if (page.headHeight() < knownHeight) {
                throw new VerificationException(
                    "head_height is " + page.headHeight() + " after block " + knownHeight);
              }
              page.blocks().forEach(checker::recordLedgerBlock);
              return page.blocks().stream()
                  .map(LedgerBlock::head)
                  .filter(head -> head.getHeight() >= page.headHeight())
                  .findFirst();
            });
  }

  private void recordAudit(AuditProof proof, @Nullable Throwable failure) {
    if (failure == null) {
      checker.recordAudit(proof);
      auditCount++;
    } else {
      checker.recordAuditFailure(failure);
    }
  }
}
