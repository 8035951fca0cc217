package io.nereid.zone.state;

import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one step of the state machine. The leader has verified every signature and proof.
 *
 * @param rulesVersion the newest {@link ExecutionRules} that every replica supports
 * @param time the leader's clock, in Unix milliseconds; 0 marks {@link #createFirst}
 * @param seed the secret from which this batch's salts are derived
 * @param releasedHeight a height up to which two watchtowers hold every block
 * @param epochHeader a ledger header that starts a new epoch
 * @param downLinks the zones to which new transfers are refused
 * @param refusals the submissions that the leader refuses, in ascending order
 * @param orders take effect before the submissions; only under {@link ExecutionRules#V4}
 */
public record Batch(
    int rulesVersion,
    long time,
    Hash seed,
    long releasedHeight,
    Int128 netDebitCap,
    @Nullable SignedLedgerHeader epochHeader,
    @Nullable LedgerUpdate ledgerUpdate,
    List<Integer> downLinks,
    List<DebitSegment> arrivals,
    List<CreditSegment> confirmations,
    List<Submission> submissions,
    List<Refusal> refusals,
    List<Revocation> revocations,
    List<GrantOrder> orders) {
  /** Refuses the submission at {@code index}, unless a rule of the state machine decides first. */
  public record Refusal(int index, RefusalReason reason) {}

  /** This zone's events in the ledger blocks {@code fromHeight} to {@code toHeight} inclusive. */
  public record LedgerUpdate(long fromHeight, long toHeight, List<LedgerEvent> events) {}

  /**
   * Returns the first batch of a key generation. Its one block holds only the state's digest, and
   * depends on neither the clock nor {@code seed}.
   */
  public static Batch createFirst(int rulesVersion, Hash seed, Int128 netDebitCap) {
    return new Batch(
        rulesVersion,
        0,
        seed,
        0,
        netDebitCap,
        null,
        null,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  boolean isFirst() {
    return time == 0 && rulesVersion >= ExecutionRules.V2.getVersion();
  }

  /** Returns the number of submitted and arriving transfers. */
  public int countTransfers() {
    return submissions.size() + arrivals.stream().mapToInt(it -> it.transfers().size()).sum();
  }
}
