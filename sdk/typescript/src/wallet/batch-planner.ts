import { computeBalance, findMaximum, mergeTotals } from '../client/channel.js';
import type { Debit } from '../client/entries.js';
import { mapConcurrently } from '../concurrency.js';
import { describeValue, InputError, ReferenceConflictError } from '../errors.js';
import { formatMoney } from '../merchant/amounts.js';
import type { ChannelEvidence, StateRecord, Transfer } from '../protocol/channel-types.js';
import { computeGrantId } from '../protocol/grant-rules.js';
import type { GrantTerms } from '../protocol/grant-types.js';
import { hashInitialState } from '../protocol/hashes.js';
import type { Currency } from '../protocol/ledger-types.js';
import { buildTransfer, type UnsignedSubmission } from '../protocol/signing.js';
import type { MemberTerms } from '../protocol/split.js';
import type { PaymentCall } from './payment-call.js';
import type { PaymentLookup } from './payment-lookup.js';
import type { AbandonReason } from './payment.js';
import { findMisdecodedText } from './references.js';
import { getSequence, type WalletState } from './wallet-state.js';
import { estimateZoneTime } from './zone-time.js';

/** Below the zone's limit of 30 s, which leaves room for a new leader's clock to lag. */
const TRANSFER_LIFETIME_MILLIS = 20_000n;
/** After this long without an answer, the wallet reads before it signs, so that offline it sends nothing. */
const MAX_HEAD_AGE_MILLIS = 1000;

export const MAX_BATCH_SIZE = 512;

export interface BatchPlan {
  readonly duplicates: { call: PaymentCall; debit: Debit }[];
  readonly abandoned: { call: PaymentCall; reason: AbandonReason }[];
  /** One for each call, or for each part of its split. */
  readonly transfers: { call: PaymentCall; unsigned: UnsignedSubmission }[];
  /** The first call whose result depends on the outcomes of `transfers`, and all later ones. */
  deferred: readonly PaymentCall[];
  /** Present if the channel has exited, and another one of the key may have paid the `abandoned` calls. */
  readonly searchFailure?: Error;
}

interface Head {
  evidence: ChannelEvidence;
  readonly isExiting: boolean;
  /** The zone's clock minus the monotonic clock. */
  readonly clockOffset: number;
  confirmedAt: number;
}

/**
 * Decides which calls need a transfer, and builds those transfers on the state chain's head.
 *
 * The checks for duplicates and earlier refunds cover every state up to that head. If any other
 * transfer extends the chain meanwhile, the batch conflicts and is planned again. So no reference is
 * paid twice, whatever other transfers of the key are in flight.
 */
export class BatchPlanner {
  #head: Head | undefined;
  #needsRead: boolean;

  constructor(
    private readonly state: WalletState,
    private readonly lookup: PaymentLookup,
    private readonly currency: Currency,
    private readonly getUptimeMillis: (() => number) | undefined,
    /** Present in a device's wallet. */
    private readonly grant?: GrantTerms,
  ) {
    // A device reads first, which tells it of its revocation.
    this.#needsRead = grant !== undefined;
  }

  invalidateHead(): void {
    this.#head = undefined;
    this.#needsRead = true;
  }

  /** Takes the debit of a planned transfer. */
  advanceHead(record: StateRecord): void {
    this.lookup.index.addDebit(record.state.debit.transfer.terms);
    if (!this.#head) return;
    this.#head.evidence = { ...this.#head.evidence, state: record };
    this.#head.confirmedAt = Date.now();
  }

  /** Returns the error for a repeat of the payment that `earlier` begins, if the call has another amount or split. */
  findConflict({ request, members }: PaymentCall, earlier: Transfer): ReferenceConflictError | undefined {
    const first = members[0] as MemberTerms;
    if (earlier.amount === first.amount && earlier.split?.hash === first.split?.hash) return undefined;
    const describe = ({ amount, split }: MemberTerms) =>
      `${formatMoney(amount, this.currency)}${split ? ` in split ${split.hash.slice(0, 8)}` : ''}`;
    return new ReferenceConflictError(request.reference, describe(earlier), describe(first));
  }

  async planBatch(calls: readonly PaymentCall[], signal: AbortSignal): Promise<BatchPlan> {
    const candidates = calls.filter(
      ({ request, ownAttempts }) => request.givenReference !== undefined || ownAttempts.length > 0,
    );
    const payments = candidates.map(({ request }) => ({
      recipient: request.recipient,
      reference: request.givenReference ?? request.reference,
    }));
    const misdecodedPayments = candidates.flatMap((call) => {
      const reference = findMisdecodedText(call.request.reference);
      return reference === undefined ? [] : [{ call, recipient: call.request.recipient, reference }];
    });
    payments.push(...misdecodedPayments);
    const cachedHead = this.#findRecentHead() ?? this.#restoreHead();
    let head = cachedHead;
    let debits: readonly (Debit | undefined)[];
    let searchFailure: Error | undefined;
    if (head) {
      debits = await this.lookup.findDebits(payments, getSequence(head.evidence.state), signal);
    } else {
      const { view, evidence, ...lookup } = await this.lookup.readHead(payments, signal, true);
      const clockOffset = Number(view.zoneTime) - performance.now();
      head = this.#head = { evidence, isExiting: view.exiting, clockOffset, confirmedAt: Date.now() };
      ({ debits, searchFailure } = lookup);
      this.#needsRead = false;
      if (this.getUptimeMillis)
        this.state.zoneTime = {
          zoneTime: view.zoneTime,
          uptimeMillis: BigInt(Math.floor(this.getUptimeMillis())),
        };
    }
    const duplicates = candidates.flatMap((call, index) => {
      const debit = debits[index];
      return debit ? [{ call, debit }] : [];
    });
    const paidCalls = new Set(duplicates.map(({ call }) => call));
    for (const [index, { call, reference }] of misdecodedPayments.entries()) {
      const isPossibleRepeat = debits[candidates.length + index]?.amount === call.request.amount;
      if (!isPossibleRepeat || paidCalls.has(call) || call.mayBePaid()) continue;
      const message = `${describeValue(call.request.reference)} may have been paid as ${describeValue(reference)}, under a locale that could not read it. Check the history, and use another reference if it is a new payment`;
      call.reject(new InputError(message, 'reference'));
    }
    const newCalls = calls.filter((call) => !paidCalls.has(call));
    const refundable = new Map<PaymentCall, bigint>();
    const headSequence = getSequence(head.evidence.state);
    await mapConcurrently(newCalls, async (call) => {
      const { refundOf, recipient } = call.request;
      if (!refundOf) return;
      const refundedTotal = await this.lookup.sumRefunds(refundOf.id, recipient, headSequence, signal);
      refundable.set(call, refundOf.amount - refundedTotal);
    });
    const plan = { ...this.#buildTransfers(newCalls, head, refundable), duplicates, searchFailure };
    const { otherChannels } = this.lookup;
    // The flag is permanent, so it follows a search that found no other channel's.
    if (plan.transfers.length > 0 && otherChannels.needsSearchAfterFlag()) {
      await otherChannels.setOwnFlag(signal);
      return this.planBatch(calls, signal);
    }
    if (!cachedHead || plan.abandoned.length === 0) return plan;
    // Another device may have paid, so "not paid" needs an answer from after the call began.
    this.invalidateHead();
    return this.planBatch(calls, signal);
  }

  #findRecentHead(): Head | undefined {
    const head = this.#head;
    // The wall clock also counts the time that a phone was suspended.
    // An exited channel signs nothing, and its calls need a read in any case.
    const isRecent =
      head && !head.isExiting && Math.abs(Date.now() - head.confirmedAt) <= MAX_HEAD_AGE_MILLIS;
    return isRecent && getSequence(head.evidence.state) === this.state.sequence ? head : undefined;
  }

  /** Builds on the store if nothing in it is undecided, and the zone's time is known without a request. */
  #restoreHead(): Head | undefined {
    const { evidence, attempts, hasExit, sequence, foreignSequence, zoneTime: sample } = this.state;
    const isDecided = attempts.list().length === 0 && attempts.lostTransferExpiry === undefined;
    if (this.#needsRead || !this.getUptimeMillis || !sample || !isDecided || hasExit || sequence === 0n)
      return undefined;
    // If another device made one of the last two payments, a conflict is likely, and costs more than a read.
    if (foreignSequence !== undefined && sequence < foreignSequence + 2n) return undefined;
    const zoneTime = estimateZoneTime(sample, this.getUptimeMillis(), Date.now());
    if (zoneTime === undefined) return undefined;
    // Not recent until the zone has answered.
    return (this.#head = {
      evidence,
      isExiting: false,
      clockOffset: zoneTime - performance.now(),
      confirmedAt: -Infinity,
    });
  }

  #buildTransfers(
    calls: readonly PaymentCall[],
    head: Head,
    refundable: ReadonlyMap<PaymentCall, bigint>,
  ): Omit<BatchPlan, 'duplicates'> {
    const { networkId, address: sender } = this.state;
    const { minExpiry } = this.state.attempts;
    const { evidence } = head;
    const zoneTime = BigInt(Math.floor(performance.now() + head.clockOffset));
    let sequence = getSequence(evidence.state);
    let priorStateHash =
      evidence.state?.state.debit.transfer.terms.nextStateHash ?? hashInitialState(networkId, sender);
    let totals = mergeTotals(evidence);
    const plan: Omit<BatchPlan, 'duplicates'> = { abandoned: [], transfers: [], deferred: [] };
    const extension = this.grant && { grantId: computeGrantId(this.grant) };
    const batchKeys = new Set<string>();

    for (const [index, call] of calls.entries()) {
      if (call.isSettled) continue;
      const { recipient, amount, refundOf, expiresAt: invoiceExpiry } = call.request;
      // A batch has one transfer per reference and per refunded payment, so the checks stay exact.
      const batchKey = refundOf ? recipient + refundOf.id : call.key;
      const isFunded = amount <= computeBalance(totals);
      const isFull = plan.transfers.length + call.members.length > MAX_BATCH_SIZE;
      if (isFull || batchKeys.has(batchKey) || (!isFunded && plan.transfers.length > 0)) {
        plan.deferred = calls.slice(index);
        break;
      }
      const [earlierAttempt] = this.state.attempts.listSent(call.key);
      const conflict = earlierAttempt && this.findConflict(call, earlierAttempt.terms);
      if (conflict) {
        call.reject(conflict);
      } else if (head.isExiting) {
        plan.abandoned.push({ call, reason: 'channel_exiting' });
      } else if (!evidence.state && this.lookup.otherChannels.hasPayingChannel()) {
        plan.abandoned.push({ call, reason: 'other_channel_open' });
      } else if (amount > (refundable.get(call) ?? amount)) {
        plan.abandoned.push({ call, reason: 'refund_exceeds_payment' });
      } else if (invoiceExpiry !== undefined && invoiceExpiry <= zoneTime) {
        plan.abandoned.push({ call, reason: 'invoice_expired' });
      } else if (this.grant && amount > this.grant.limits.paymentLimit) {
        plan.abandoned.push({ call, reason: 'grant_limit' });
      } else if (!isFunded) {
        plan.abandoned.push({ call, reason: 'insufficient_funds' });
      } else {
        const lifetimeEnd = zoneTime + TRANSFER_LIFETIME_MILLIS;
        // After a cancellation, only a transfer that outlives the invoice may be able to pay it.
        const expiresAt = findMaximum(
          invoiceExpiry !== undefined && invoiceExpiry < lifetimeEnd ? invoiceExpiry : lifetimeEnd,
          minExpiry,
        );
        for (const member of call.members) {
          totals = { ...totals, debitTotal: totals.debitTotal + member.amount };
          sequence++;
          const terms = { networkId, sender, sequence, priorStateHash, expiresAt, ...member, ...extension };
          const unsigned = buildTransfer(terms, totals);
          priorStateHash = unsigned.terms.nextStateHash;
          plan.transfers.push({ call, unsigned });
        }
        batchKeys.add(batchKey);
      }
    }
    return plan;
  }
}
