import type { Channel } from '../client/channel.js';
import type { CallOptions } from '../client/deadline.js';
import type { Network } from '../client/network.js';
import type { NodeGroup } from '../client/node-group.js';
import { parseAddress } from '../encoding/address.js';
import { NereidError, TimeoutError } from '../errors.js';
import type { Submission } from '../protocol/channel-types.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { signTransfer } from '../protocol/signing.js';
import { BatchPlanner } from './batch-planner.js';
import { FinalityWatcher } from './finality-watcher.js';
import { PaymentCall, type PaymentConstraints, type PaymentResult, type PaymentTerms } from './payment.js';
import type { DebitIndex } from './debit-index.js';
import { type Decision, submitBatch } from './submit-batch.js';
import type { WalletState } from './wallet-state.js';

const MAX_BATCH_SIZE = 512;
const MAX_CALL_COUNT = 100_000;

/**
 * Runs a wallet's payments in rounds: plan, sign, store, submit. The calls that arrive during one
 * round are pipelined in the next, with one write and one request for all of them.
 */
export class PaymentQueue {
  readonly #replicas: NodeGroup;
  readonly #planner: BatchPlanner;
  readonly #watcher: FinalityWatcher;
  readonly #unsettledCalls = new Set<PaymentCall>();
  readonly #callBySubmission = new WeakMap<Submission, PaymentCall>();
  #waitingCalls: PaymentCall[] = [];
  #batchSize = MAX_BATCH_SIZE;
  /** Aborts the retries once no caller waits, so that an outage cannot keep a process alive. */
  #activity = new AbortController();
  #runner: Promise<void> | undefined;
  #isClosed = false;

  constructor(
    private readonly network: Network,
    channel: Channel,
    private readonly key: SigningKey,
    private readonly state: WalletState,
    private readonly index: DebitIndex,
  ) {
    this.#replicas = network.getZone(parseAddress(state.address).zone).replicas;
    this.#watcher = new FinalityWatcher(channel.debits, () => this.#activity.signal);
    this.#planner = new BatchPlanner(channel, state, index, this.#watcher);
  }

  enqueuePayment(
    terms: PaymentTerms,
    constraints: PaymentConstraints,
    options: CallOptions,
  ): Promise<PaymentResult> {
    if (this.#isClosed) throw new NereidError('the wallet is closed');
    if (this.#unsettledCalls.size >= MAX_CALL_COUNT)
      throw new NereidError(`${MAX_CALL_COUNT} payments are already in progress`);
    const call = new PaymentCall(
      terms,
      constraints,
      { ...options, timeoutMillis: options.timeoutMillis ?? this.network.timeoutMillis },
      this.#removeCall,
      () => this.#replicas.lastFailure,
    );
    if (!call.isSettled) {
      if (this.#activity.signal.aborted) this.#activity = new AbortController();
      this.#unsettledCalls.add(call);
      this.#waitingCalls.push(call);
      this.#runner ??= this.#runRounds();
    }
    return call.result;
  }

  async close(): Promise<void> {
    this.#isClosed = true;
    for (const call of this.#unsettledCalls) call.interrupt(new NereidError('the wallet was closed'));
    await this.#runner;
    await this.state.save();
  }

  readonly #removeCall = (call: PaymentCall): void => {
    this.#unsettledCalls.delete(call);
    // A response that is about to end gets the time to do so, which keeps its connection reusable.
    if (this.#unsettledCalls.size === 0) setTimeout(this.#abortIfIdle, 20);
  };

  readonly #abortIfIdle = (): void => {
    if (this.#unsettledCalls.size === 0) this.#activity.abort();
  };

  async #runRounds(): Promise<void> {
    // Lets the calls made in the same tick join the first batch.
    await Promise.resolve();
    for (;;) {
      this.#waitingCalls = this.#waitingCalls.filter((call) => !call.isSettled);
      if (this.#waitingCalls.length === 0 && this.#listCallsInFlight().every((call) => call.isSettled)) break;
      const { signal } = this.#activity;
      try {
        if (this.state.unresolved.length === 0) await this.#signBatch(signal);
        await this.#resolveBatch(signal);
      } catch (error) {
        // Each call has its own deadline, so a request's timeout only starts another round.
        if (error instanceof TimeoutError) continue;
        for (const call of [...this.#listCallsInFlight(), ...this.#waitingCalls]) call.fail(error);
      }
    }
    this.#runner = undefined;
  }

  #listCallsInFlight(): PaymentCall[] {
    return this.state.unresolved.flatMap((submission) => this.#callBySubmission.get(submission) ?? []);
  }

  async #signBatch(signal: AbortSignal): Promise<void> {
    const calls = this.#waitingCalls.slice(0, this.#batchSize);
    const { transfers, deferred } = await this.#planner.planBatch(calls, signal);
    // Bounds the lookups that are repeated for deferred calls.
    if (deferred.length > 0) this.#batchSize = transfers.length;
    this.state.unresolved = await Promise.all(
      transfers.map(async ({ call, unsigned }) => {
        const submission = await signTransfer(this.key, unsigned);
        call.isInFlight = true;
        this.#callBySubmission.set(submission, call);
        return submission;
      }),
    );
    this.#waitingCalls.splice(0, calls.length, ...deferred);
  }

  /** Decides the unresolved transfers, which may be those of an earlier call or process. */
  async #resolveBatch(signal: AbortSignal): Promise<void> {
    const submissions = this.state.unresolved;
    if (submissions.length === 0) return;
    // Store, then send: the zone never holds a transfer that a crash could make the wallet forget.
    await this.state.save();
    let debitedCount = 0;
    for await (const decision of submitBatch(submissions, {
      replicas: this.#replicas,
      verifier: this.network.verifier,
      signal,
    })) {
      if (decision.type !== 'debited') {
        this.#abandonUnresolved(decision);
        // Bounds the signatures that a run of refusals wastes.
        this.#batchSize = Math.max(debitedCount, 1);
        return;
      }
      const call = this.#callBySubmission.get(submissions[debitedCount++] as Submission);
      this.state.acceptRecord(decision.record);
      this.index.addDebit(decision.record.state.debit.transfer.terms);
      this.state.unresolved = submissions.slice(debitedCount);
      if (call) this.#watcher.completeCall(call, decision.id, decision.record, false);
    }
    this.#batchSize = Math.min(this.#batchSize * 2, MAX_BATCH_SIZE);
  }

  /** `decision` abandons the first unresolved transfer, and so every one that was built on it. */
  #abandonUnresolved(decision: Exclude<Decision, { type: 'debited' }>): void {
    const submission = this.state.unresolved[0] as Submission;
    const firstCall = this.#callBySubmission.get(submission);
    if (decision.type === 'rejected') {
      firstCall?.settle({ status: 'abandoned', reason: 'rejected', cause: decision.error });
    } else if (decision.type === 'refused' && decision.refusal.reason !== 'expired') {
      const { refusal } = decision;
      firstCall?.settle({
        status: 'abandoned',
        reason: refusal.reason,
        evidence: { transfer: submission.transfer.terms, refusal },
      });
    }
    const calls = this.#listCallsInFlight();
    for (const call of calls) call.isInFlight = false;
    this.#waitingCalls = [...calls, ...this.#waitingCalls];
    this.state.unresolved = [];
    this.#planner.invalidateHead();
  }
}
