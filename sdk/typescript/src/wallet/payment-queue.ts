import { type Channel, computeBalance, mergeTotals } from '../client/channel.js';
import { type CallOptions, ignoreTimeout, sleep } from '../client/deadline.js';
import { ApiError, isConnectFailure, isTransient } from '../client/http.js';
import type { Network } from '../client/network.js';
import type { NodeGroup } from '../client/node-group.js';
import { parseAddress } from '../encoding/address.js';
import type { Hex } from '../encoding/primitives.js';
import { NereidError, requireEvidence, TimeoutError, ZoneSealedError } from '../errors.js';
import type { StateRecord, Transfer } from '../protocol/channel-types.js';
import type { SigningKey } from '../protocol/ed25519.js';
import type { GrantChain } from '../protocol/grant-types.js';
import { signTransfer } from '../protocol/signing.js';
import { Attempt, LOST_TRANSFER_MESSAGE } from './attempts.js';
import { BatchPlanner, MAX_BATCH_SIZE } from './batch-planner.js';
import { cancelEarlierTransfers } from './cancellation.js';
import { FinalityWatcher } from './finality-watcher.js';
import type { KeyChannels } from './key-channels.js';
import { type CallContext, PaymentCall, type PaymentRequest } from './payment-call.js';
import type { PaymentLookup } from './payment-lookup.js';
import type { Abandoned, AbandonReason, PaymentOutcome, PaymentResult } from './payment.js';
import { RepeatFinder } from './repeat-finder.js';
import { type BatchContext, type Decision, submitBatch } from './submit-batch.js';
import type { WalletState } from './wallet-state.js';

const MAX_CALL_COUNT = 100_000;
const REPLAN_DELAY_MILLIS = 1000;
const SEAL_CHECK_TIMEOUT_MILLIS = 3000;
/** For these, the zone would also refuse an earlier transfer of the reference, whatever its amount. */
const REASONS_THAT_EXCLUDE_EARLIER_TRANSFERS: readonly AbandonReason[] = [
  'channel_exiting',
  'recipient_zone_sealed',
];

interface BatchEntry {
  readonly call: PaymentCall;
  readonly attempt: Attempt;
}

export interface QueueParts {
  readonly network: Network;
  readonly channel: Channel;
  readonly key: SigningKey;
  /** Present if `key` is a device's. */
  readonly grants?: GrantChain;
  readonly state: WalletState;
  readonly lookup: PaymentLookup;
  readonly keyChannels: KeyChannels;
}

/**
 * Runs a wallet's payments in rounds: plan, sign, store, submit. The calls that arrive during one
 * round are pipelined in the next, with one write and one request for all of them.
 */
export class PaymentQueue {
  readonly #replicas: NodeGroup;
  readonly #planner: BatchPlanner;
  readonly #watcher: FinalityWatcher;
  readonly #repeatFinder: RepeatFinder;
  readonly #callContext: CallContext;
  readonly #unsettledCalls = new Set<PaymentCall>();
  #waitingCalls: PaymentCall[] = [];
  #batchSize = MAX_BATCH_SIZE;
  /** Aborts the requests once no caller waits, so that an outage cannot keep a process alive. */
  #activity = new AbortController();
  #runner: Promise<void> | undefined;
  #isClosed = false;

  constructor(private readonly parts: QueueParts) {
    const { network, channel, state, lookup, keyChannels } = parts;
    const { zone } = parseAddress(state.address);
    this.#replicas = network.getZone(zone).replicas;
    this.#watcher = new FinalityWatcher(
      channel.debits,
      keyChannels.createObservedChannel(zone, state).debits,
      () => this.#activity.signal,
    );
    this.#planner = new BatchPlanner(
      state,
      lookup,
      network.genesis.currency,
      network.getUptimeMillis,
      parts.grants?.grant.terms,
    );
    this.#repeatFinder = new RepeatFinder({
      debits: channel.debits,
      listWaitingCalls: () =>
        state.sequence > 0n && lookup.otherChannels.needsOtherZones() ? this.#unsettledCalls : [],
      getSignal: () => this.#activity.signal,
      onDebit: (call, { record, id }) => this.#completeCall(call, record, id),
    });
    this.#callContext = {
      attempts: state.attempts,
      findConflict: (call, earlier) => this.#planner.findConflict(call, earlier),
      getLastFailure: () => this.#replicas.lastFailure ?? lookup.otherChannels.failure,
      onSettled: (call) => {
        this.#unsettledCalls.delete(call);
        // A response that is about to end gets the time to do so, which keeps its connection reusable.
        if (this.#unsettledCalls.size === 0) setTimeout(this.#abortIfIdle, 20);
      },
    };
  }

  enqueuePayment(request: PaymentRequest, options: CallOptions): Promise<PaymentResult> {
    const { network, state } = this.parts;
    if (this.#isClosed) throw new NereidError('the wallet is closed');
    if (this.#unsettledCalls.size >= MAX_CALL_COUNT)
      throw new NereidError(`${MAX_CALL_COUNT} payments are already in progress`);
    const timeoutMillis = options.timeoutMillis ?? network.timeoutMillis;
    const call = new PaymentCall(request, { ...options, timeoutMillis }, this.#callContext);
    if (call.isSettled) return call.result;
    if (this.#activity.signal.aborted) this.#activity = new AbortController();
    this.#unsettledCalls.add(call);
    const storedRecord = state.findRecord(call.key);
    if (storedRecord) this.#completeCall(call, storedRecord);
    else this.#scheduleCall(call);
    return call.result;
  }

  /** Returns whether a call for `key` is in progress, and so may still pay it. */
  isPaying(key: string): boolean {
    return [...this.#unsettledCalls].some((call) => call.key === key);
  }

  async close(): Promise<void> {
    this.#isClosed = true;
    for (const call of this.#unsettledCalls) call.interrupt(new NereidError('the wallet was closed'));
    await this.#runner;
  }

  readonly #abortIfIdle = (): void => {
    if (this.#unsettledCalls.size === 0) this.#activity.abort();
  };

  #scheduleCall(call: PaymentCall): void {
    this.#waitingCalls.push(call);
    this.#runner ??= this.#runRounds();
  }

  async #runRounds(): Promise<void> {
    // Lets the calls made in the same tick join the first batch.
    await Promise.resolve();
    while ((this.#waitingCalls = this.#waitingCalls.filter((call) => !call.isSettled)).length > 0) {
      const { signal } = this.#activity;
      const calls = this.#waitingCalls.splice(0, this.#batchSize);
      /** The calls of this round that need another one. */
      const remainingCalls = new Set(calls);
      try {
        await this.#runRound(calls, remainingCalls, signal);
      } catch (error) {
        this.#planner.invalidateHead();
        // Each call has its own deadline, so a request's timeout only starts another round.
        if (!(error instanceof TimeoutError)) {
          this.#failCalls([...remainingCalls], error);
          remainingCalls.clear();
        }
      }
      this.#waitingCalls.unshift(...remainingCalls);
    }
    this.#runner = undefined;
  }

  async #runRound(
    calls: PaymentCall[],
    remainingCalls: Set<PaymentCall>,
    signal: AbortSignal,
  ): Promise<void> {
    const { state, key, grants, lookup } = this.parts;
    // A first transfer is replaced only after a search, which a silent zone can block until it has expired.
    const awaitsSearch = state.sequence === 0n && lookup.otherChannels.needsOtherZones();
    const blockedCalls = calls.filter(({ cancellation, key: paymentKey }) =>
      cancellation
        ? cancellation === 'needed'
        : awaitsSearch && state.attempts.listSent(paymentKey).length > 0,
    );
    if (blockedCalls.length > 0) {
      const isAnswered = await cancelEarlierTransfers(state, this.parts, this.#createContext(signal));
      for (const call of blockedCalls) call.cancellation = isAnswered ? 'answered' : undefined;
      this.#planner.invalidateHead();
    }
    const { duplicates, abandoned, transfers, deferred, searchFailure } =
      await this.#repeatFinder.searchDuring(this.#planner.planBatch(calls, signal));
    // Bounds the lookups that are repeated for deferred calls.
    if (deferred.length > 0) this.#batchSize = transfers.length;
    for (const { call } of [...duplicates, ...abandoned]) remainingCalls.delete(call);
    for (const { call, debit } of duplicates) this.#completeCall(call, debit.record, debit.id);
    for (const { call, reason } of abandoned) {
      if (searchFailure && !call.mayBePaid())
        call.settle({ status: 'not_sent', reason: 'channel_exiting', cause: searchFailure });
      else this.#abandonCall(call, { status: 'abandoned', reason });
    }

    const batch = await Promise.all(
      transfers.map(async ({ call, unsigned }) => ({
        call,
        attempt: new Attempt(await signTransfer(key, unsigned, grants), 'unsent'),
      })),
    );
    for (const { call, attempt } of batch) {
      call.ownAttempts.push(attempt);
      state.attempts.add(attempt);
      if (call.request.split && attempt.terms.split?.index === 0) state.addSplit(call.request.split);
      if (attempt.terms.sequence === 1n) this.parts.lookup.otherChannels.recordFirstTransfer();
    }
    try {
      // Store, then send: the zone never holds a transfer that a crash could make the wallet forget.
      await state.save();
      await this.#submitWhileOpen(batch, remainingCalls, signal);
    } finally {
      if (batch.some(({ attempt }) => attempt.state !== 'debited')) this.#planner.invalidateHead();
      for (const { attempt } of batch) if (attempt.state === 'unsent') state.attempts.abandon(attempt);
      // If this write fails, the store lists transfers that a later read resolves.
      state.save().catch(() => undefined);
    }
  }

  #createContext(signal: AbortSignal): BatchContext {
    return { replicas: this.#replicas, verifier: this.parts.network.answerVerifier, signal };
  }

  /** Sends the undecided transfers again and again, but never one whose call has ended. */
  async #submitWhileOpen(
    batch: readonly BatchEntry[],
    remainingCalls: Set<PaymentCall>,
    signal: AbortSignal,
  ): Promise<void> {
    const context = this.#createContext(signal);
    let debitedCount = 0;
    for (let retryIndex = 0; debitedCount < batch.length; retryIndex++) {
      const entries = batch.slice(debitedCount);
      const canRepeat = () =>
        !entries.some(({ call, attempt }) => call.isSettled || attempt.state === 'abandoned');
      if (!canRepeat()) return;
      const unsent = entries.map(({ attempt }) => attempt).filter(({ state }) => state === 'unsent');
      for (const attempt of unsent) attempt.state = 'sent';
      try {
        const submissions = entries.map(({ attempt }) => attempt.submission);
        for await (const decisions of submitBatch(submissions, { ...context, canRepeat })) {
          for (const decision of decisions) {
            const entry = batch[debitedCount] as BatchEntry;
            if (this.#applyDecision(entry, decision)) remainingCalls.delete(entry.call);
            if (decision.type !== 'debited') {
              // Bounds the signatures that a run of refusals wastes.
              this.#batchSize = Math.max(debitedCount, 1);
              return;
            }
            debitedCount++;
          }
          retryIndex = 0;
        }
      } catch (error) {
        if (isConnectFailure(error))
          for (const attempt of unsent) if (attempt.state === 'sent') attempt.state = 'unsent';
        if (!isTransient(error) && !(error instanceof ApiError && !error.body.outcomeKnown)) throw error;
        await this.#replicas.backOff(retryIndex, error, signal);
      }
    }
    this.#batchSize = Math.min(this.#batchSize * 2, MAX_BATCH_SIZE);
  }

  /** Returns false if the call needs another transfer. */
  #applyDecision({ call, attempt }: BatchEntry, decision: Decision): boolean {
    const { state } = this.parts;
    if (decision.type === 'debited') {
      state.acceptRecord(decision.record);
      this.#planner.advanceHead(decision.record);
      // It took the sequence that any transfer of a lost store depends on.
      state.attempts.lostTransferExpiry = undefined;
      if (attempt.terms.sequence === 1n) this.parts.lookup.otherChannels.acceptFirstPayment();
      this.#completeCall(call, decision.record, decision.id);
      return true;
    }
    // The zone has signed the split's first transfer, and with it this one.
    requireEvidence(
      (attempt.terms.split?.index ?? 0) === 0,
      `the zone answers ${decision.type} for state ${attempt.terms.sequence}, a part of a split that it has signed`,
    );
    state.attempts.abandon(attempt);
    if (decision.type === 'rejected') {
      this.#abandonCall(call, { status: 'abandoned', reason: 'rejected', cause: decision.error });
      return true;
    }
    if (decision.type === 'conflict') return false;
    if (decision.refusal.reason === 'expired') {
      state.attempts.acceptExpiry(attempt, decision.refusal.inclusion.block.header.time);
      return false;
    }
    // The key may have moved and paid, so the planner searches before it abandons the payment.
    if (decision.refusal.reason === 'channel_exiting' && !state.hasExit) {
      state.hasExit = true;
      return false;
    }
    const evidence = { transfer: attempt.terms, refusal: decision.refusal };
    this.#abandonCall(call, { status: 'abandoned', reason: decision.refusal.reason, evidence });
    return true;
  }

  /** Store, then show. */
  #completeCall(call: PaymentCall, record: StateRecord, id?: Hex): void {
    const { terms } = record.state.debit.transfer;
    const isFirst = !call.request.split || (terms.split?.index ?? 0) === 0;
    const conflict = isFirst && this.#planner.findConflict(call, terms);
    if (conflict) {
      call.reject(conflict);
      return;
    }
    this.parts.state.save().then(
      () => {
        call.acceptRecord(record, id);
        if (call.isSettled || !isFirst) return;
        if (terms.sender === this.parts.state.address) this.#watcher.watchRecord(call, record);
        else void this.#completeFromOtherZone(call, terms);
      },
      (cause: unknown) => call.settle({ status: 'unknown', cause }),
    );
  }

  /** A payment from the key's earlier channel is read once, and not watched. */
  async #completeFromOtherZone(call: PaymentCall, first: Transfer): Promise<void> {
    const members =
      first.split &&
      (await this.parts.lookup.findMembers(first, this.#activity.signal).catch(() => undefined));
    for (const { record, id } of members ?? []) call.acceptRecord(record, id);
    call.interrupt(undefined);
  }

  #abandonCall(call: PaymentCall, outcome: Abandoned): void {
    const { network, state } = this.parts;
    const mayHaveLostTransfer =
      state.attempts.lostTransferExpiry !== undefined &&
      call.request.givenReference !== undefined &&
      !REASONS_THAT_EXCLUDE_EARLIER_TRANSFERS.includes(outcome.reason) &&
      !(outcome.reason === 'insufficient_funds' && computeBalance(mergeTotals(state.evidence)) === 0n);
    if (!call.cancellation && (mayHaveLostTransfer || state.attempts.listSent(call.key).length > 0)) {
      call.cancellation = 'needed';
      this.#scheduleCall(call);
      return;
    }
    if (call.mayBePaid()) {
      // An earlier transfer for the reference is still valid, so the answer is not known yet.
      const replan = () => this.#scheduleCall(call);
      sleep(REPLAN_DELAY_MILLIS, this.#activity.signal, outcome.reason).then(replan, replan);
      return;
    }
    const options = { signal: this.#activity.signal, timeoutMillis: SEAL_CHECK_TIMEOUT_MILLIS };
    const sealCheck =
      outcome.reason === 'link_down' &&
      ignoreTimeout(
        network
          .isSealed(parseAddress(call.request.recipient).zone, options)
          .then(() =>
            call.members.some(({ recipient }) => network.isKnownSealed(parseAddress(recipient).zone)),
          ),
      );
    const describeOutcome = (reason: AbandonReason): PaymentOutcome =>
      mayHaveLostTransfer && !REASONS_THAT_EXCLUDE_EARLIER_TRANSFERS.includes(reason)
        ? {
            status: 'unknown',
            cause: new NereidError(`${LOST_TRANSFER_MESSAGE}; this call failed with ${reason}`),
          }
        : { ...outcome, reason };
    call.expectOutcome(describeOutcome(outcome.reason));
    void Promise.allSettled([sealCheck, state.save()]).then(([seal]) =>
      call.settle(
        describeOutcome(seal.status === 'fulfilled' && seal.value ? 'recipient_zone_sealed' : outcome.reason),
      ),
    );
  }

  #failCalls(calls: readonly PaymentCall[], error: unknown): void {
    const { lookup, state } = this.parts;
    const { signal } = this.#activity;
    const resolution =
      error instanceof ZoneSealedError && state.attempts.list().length > 0
        ? lookup.resolveAfterSeal(signal).catch(() => undefined)
        : Promise.resolve();
    for (const call of calls) {
      if (!(error instanceof ZoneSealedError) || call.isSettled) {
        call.fail(error);
        continue;
      }
      const { recipient, reference, givenReference = reference } = call.request;
      resolution
        .then(() => lookup.findProof({ recipient, reference: givenReference }, signal))
        .then(
          (record) => (record ? this.#completeCall(call, record) : call.fail(error)),
          () => call.fail(error),
        );
    }
  }
}
