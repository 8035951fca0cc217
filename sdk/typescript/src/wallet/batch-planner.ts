import { type Channel, computeBalance, mergeTotals } from '../client/channel.js';
import { describeValue, InputError } from '../errors.js';
import { hashInitialState } from '../protocol/hashes.js';
import { buildTransfer, type UnsignedSubmission } from '../protocol/signing.js';
import type { FinalityWatcher } from './finality-watcher.js';
import type { PaymentCall } from './payment.js';
import type { DebitIndex } from './debit-index.js';
import type { WalletState } from './wallet-state.js';

/** Below the zone's limit of 30 s, which leaves room for a new leader's clock to lag. */
const TRANSFER_LIFETIME_MILLIS = 20_000n;

export interface BatchPlan {
  readonly transfers: readonly { call: PaymentCall; unsigned: UnsignedSubmission }[];
  /** The first call whose result depends on the outcomes of `transfers`, and all later ones. */
  readonly deferred: readonly PaymentCall[];
}

/**
 * Decides which calls need a transfer, and builds those transfers on the state chain's head.
 *
 * The checks for duplicates and earlier refunds run after the head was read, so they see every state
 * up to it. If another process extends the chain meanwhile, the batch conflicts and is planned again.
 */
export class BatchPlanner {
  /** The zone's clock minus the monotonic clock, or undefined if the head must be read again. */
  #clockOffset: number | undefined;

  constructor(
    private readonly channel: Channel,
    private readonly state: WalletState,
    private readonly index: DebitIndex,
    private readonly watcher: FinalityWatcher,
  ) {}

  invalidateHead(): void {
    this.#clockOffset = undefined;
  }

  async planBatch(calls: readonly PaymentCall[], signal: AbortSignal): Promise<BatchPlan> {
    const totalAmount = calls.reduce((sum, call) => sum + call.terms.amount, 0n);
    if (this.#clockOffset === undefined || totalAmount > computeBalance(mergeTotals(this.state.evidence))) {
      const [view, evidence] = await Promise.all([
        this.channel.getView({ signal }),
        this.channel.getEvidence({ signal }),
      ]);
      this.state.acceptEvidence(evidence);
      this.#clockOffset = Number(view.zoneTime) - performance.now();
    }
    const clockOffset = this.#clockOffset;
    const newCalls = await this.#completeDuplicates(calls, signal);
    if (newCalls.some((call) => call.constraints.refundOf))
      await this.index.scanThrough(this.state.sequence, signal);
    return this.#buildTransfers(newCalls, BigInt(Math.floor(performance.now() + clockOffset)));
  }

  /** Completes each call that an earlier transfer has paid, and returns the others. */
  async #completeDuplicates(calls: readonly PaymentCall[], signal: AbortSignal): Promise<PaymentCall[]> {
    const candidates = calls.filter((call) => !call.constraints.isNewReference);
    const debits = await this.index.findDebits(
      candidates.map((call) => call.terms),
      this.state.sequence,
      signal,
    );
    const earlierDebits = new Map(candidates.map((call, callIndex) => [call, debits[callIndex]]));

    for (const [call, debit] of earlierDebits) {
      if (!debit) continue;
      if (debit.amount === call.terms.amount) {
        this.watcher.completeCall(call, debit.id, debit.record, true);
      } else {
        const problem = `${describeValue(debit.reference)} already paid ${debit.amount} to this recipient, not ${call.terms.amount}`;
        call.fail(new InputError(problem, 'reference'));
      }
    }
    return calls.filter((call) => !earlierDebits.get(call));
  }

  #buildTransfers(calls: readonly PaymentCall[], zoneTime: bigint): BatchPlan {
    const { networkId, address: sender, evidence } = this.state;
    let { sequence } = this.state;
    let priorStateHash =
      evidence.state?.state.debit.transfer.terms.nextStateHash ?? hashInitialState(networkId, sender);
    let totals = mergeTotals(evidence);
    const transfers: BatchPlan['transfers'][number][] = [];
    const batchKeys = new Set<string>();

    for (const [index, call] of calls.entries()) {
      if (call.isSettled) continue;
      const { recipient, amount, reference } = call.terms;
      const { refundOf, expiresAt: invoiceExpiry } = call.constraints;
      // A batch has one transfer per reference and per refunded payment, so the checks stay exact.
      const batchKey = recipient + (refundOf?.id ?? reference);
      const refundable = refundOf
        ? refundOf.amount - this.index.getRefundedTotal(refundOf.id, recipient)
        : amount;
      const isFunded = amount <= computeBalance(totals);
      if (batchKeys.has(batchKey) || (!isFunded && transfers.length > 0)) {
        return { transfers, deferred: calls.slice(index) };
      }
      if (amount > refundable) {
        call.settle({ status: 'abandoned', reason: 'refund_exceeds_payment' });
      } else if (invoiceExpiry !== undefined && invoiceExpiry <= zoneTime) {
        call.settle({ status: 'abandoned', reason: 'invoice_expired' });
      } else if (!isFunded) {
        call.settle({ status: 'abandoned', reason: 'insufficient_funds' });
      } else {
        const lifetimeEnd = zoneTime + TRANSFER_LIFETIME_MILLIS;
        const expiresAt =
          invoiceExpiry !== undefined && invoiceExpiry < lifetimeEnd ? invoiceExpiry : lifetimeEnd;
        totals = { ...totals, debitTotal: totals.debitTotal + amount };
        sequence++;
        const unsigned = buildTransfer(
          { networkId, sender, recipient, amount, sequence, priorStateHash, expiresAt, reference },
          totals,
        );
        priorStateHash = unsigned.terms.nextStateHash;
        batchKeys.add(batchKey);
        transfers.push({ call, unsigned });
      }
    }
    return { transfers, deferred: [] };
  }
}
