import type { Channel } from '../client/channel.js';
import { ignoreTimeout, runWithDeadline, sleep } from '../client/deadline.js';
import type { Debit } from '../client/entries.js';
import { type Address, parseAddress } from '../encoding/address.js';
import type { Hex } from '../encoding/primitives.js';
import { NereidError, requireEvidence, TimeoutError, ZoneSealedError } from '../errors.js';
import type { ChannelView } from '../protocol/api-types.js';
import type { ChannelEvidence, StateRecord, Transfer } from '../protocol/channel-types.js';
import { resolveAttempts } from './attempt-resolution.js';
import { LOST_TRANSFER_MESSAGE, UNKNOWN_EXPIRY } from './attempts.js';
import { DebitIndex, MIN_SCAN_PAYMENT_COUNT } from './debit-index.js';
import { searchDebit } from './debit-search.js';
import { type KeyChannels, WATCHTOWER_TIMEOUT_MILLIS } from './key-channels.js';
import type { OtherChannels } from './other-channels.js';
import { describeDebit, describeRecord, type PaymentStatus } from './payment.js';
import { formatPaymentKey, type PaymentKey } from './references.js';
import { describeSplit, readMembers } from './split-payment.js';
import { getSequence, type WalletState } from './wallet-state.js';

/** How long a lookup waits for the zone before it also asks the watchtowers. */
const WATCHTOWER_DELAY_MILLIS = 2000;

export interface Lookup {
  readonly view: ChannelView;
  readonly evidence: ChannelEvidence;
  /** For each payment, its debit. If there is none, no state up to `evidence` pays it. */
  readonly debits: readonly (Debit | undefined)[];
  /** Present if `debits` covers only the wallet's own channel, which has exited. */
  readonly searchFailure?: TimeoutError;
}

/** Finds out which payments the key has made. It never signs or sends one. */
export class PaymentLookup {
  readonly index: DebitIndex;

  constructor(
    private readonly channel: Channel,
    private readonly state: WalletState,
    private readonly keyChannels: KeyChannels,
    readonly otherChannels: OtherChannels,
    /** Makes the zone void the transfers that expire by `expiresAt`. */
    private readonly cancelTransfers: (expiresAt: bigint, signal: AbortSignal) => Promise<unknown>,
  ) {
    this.index = new DebitIndex(channel.debits, state.paidKeys);
  }

  /** Reads the channel's head and looks for `payments`, in one round trip if they are few. */
  async readHead(
    payments: readonly PaymentKey[],
    signal: AbortSignal,
    allowsSearchFailure = false,
  ): Promise<Lookup> {
    let searchFailure: TimeoutError | undefined;
    const knownSequence = this.state.sequence;
    const isConcurrent = payments.length < MIN_SCAN_PAYMENT_COUNT;
    const ownHead = this.#readOwnHead(signal);
    const [[view, evidence], searches, movedDebits] = await Promise.all([
      ownHead,
      isConcurrent
        ? Promise.all(payments.map((payment) => searchDebit(this.channel.debits, payment, { signal })))
        : undefined,
      this.otherChannels
        .findDebits(payments, ownHead, signal, allowsSearchFailure)
        .catch(async (error: unknown): Promise<Debit[]> => {
          const isSilence = allowsSearchFailure && error instanceof TimeoutError && !signal.aborted;
          if (!isSilence || !(await ownHead)[0].exiting) throw error;
          searchFailure = error;
          return [];
        }),
    ]);
    const sequence = getSequence(evidence.state);
    // Signing on a rolled-back head could pay a reference twice.
    requireEvidence(
      sequence >= knownSequence,
      `the zone's state chain ends at sequence ${sequence}, but this wallet holds its signed state ${knownSequence}`,
    );
    this.state.attempts.abandonExpired(view);
    await resolveAttempts(this.state, this.channel, sequence, signal);
    const debits = searches?.every(({ debit, headSequence }) => debit ?? headSequence >= sequence)
      ? searches.map(({ debit }) => debit)
      : await this.index.findDebits(payments, sequence, signal);
    return {
      view,
      evidence,
      debits: debits.map((debit, index) => debit ?? movedDebits[index]),
      searchFailure,
    };
  }

  /** Looks for `payments` up to a known head. */
  async findDebits(
    payments: readonly PaymentKey[],
    headSequence: bigint,
    signal: AbortSignal,
  ): Promise<(Debit | undefined)[]> {
    const [debits, movedDebits] = await Promise.all([
      this.index.findDebits(payments, headSequence, signal),
      this.otherChannels.findDebits(payments, undefined, signal),
    ]);
    return debits.map((debit, index) => debit ?? movedDebits[index]);
  }

  /** Returns the total that the channel has refunded to `payer` for one payment, up to `headSequence`. */
  async sumRefunds(
    refundsOf: Hex,
    payer: Address,
    headSequence: bigint,
    signal: AbortSignal,
  ): Promise<bigint> {
    let total = 0n;
    for await (const { recipient, amount, sequence } of this.channel.debits.list({ refundsOf, signal }))
      if (recipient === payer && sequence <= headSequence) total += amount;
    return total;
  }

  /** Returns the payment's status. The caller aborts `signal` afterwards, which ends the slower source. */
  async getPayment(payment: PaymentKey, signal: AbortSignal): Promise<PaymentStatus> {
    const key = formatPaymentKey(payment);
    const proof = sleep(WATCHTOWER_DELAY_MILLIS, signal, 'the zone is silent')
      .then(() => this.findProof(payment, signal))
      .catch(() => undefined);
    const fromZone = this.#askZone(payment, signal);
    try {
      return await Promise.race([
        fromZone,
        proof.then((record) =>
          record && record.status !== 'pending' ? describeRecord(record, true) : fromZone,
        ),
      ]);
    } catch (cause) {
      if (!(cause instanceof TimeoutError || cause instanceof ZoneSealedError)) throw cause;
      const record = (await proof) ?? (await this.#findStoredRecord(key));
      if (record) return describeRecord(record, true);
      const status =
        cause instanceof ZoneSealedError && (await ignoreTimeout(this.#askAfterSeal(payment, signal)));
      if (status) return status;
      if (cause instanceof ZoneSealedError && this.state.attempts.listSent(key).length === 0) throw cause;
      return { ...payment, status: 'unknown', cause: this.otherChannels.failure ?? cause };
    }
  }

  /** Returns `status`, or that of the whole split if it describes a split's first transfer. */
  async expandSplit(status: PaymentStatus, signal: AbortSignal): Promise<PaymentStatus> {
    if (!('debit' in status)) return status;
    const { terms } = status.debit.transfer;
    if (terms.split?.index !== 0) return status;
    const [first, ...others] = ((await this.findMembers(terms, signal)) ?? []).map(describeDebit);
    if (first) {
      const parts = [first, ...others].map(({ recipient, amount }) => ({ recipient, amount }));
      return describeSplit({ reference: terms.reference, parts }, [first, ...others]);
    }
    const split = this.state.findSplit(terms.split.hash);
    if (split) return describeSplit(split, [status]);
    const cause = new TimeoutError('it is paid as a split, whose other parts cannot be read now');
    return { recipient: terms.recipient, reference: terms.reference, status: 'unknown', cause };
  }

  /** Returns the transfers of the split that `first` begins, if its zone or the watchtowers answer. */
  async findMembers(first: Transfer, signal: AbortSignal): Promise<Debit[] | undefined> {
    const isOwn = first.sender === this.state.address;
    const { zone } = parseAddress(first.sender);
    const watchtowers = this.keyChannels.createObservedChannel(zone, isOwn ? this.state : undefined);
    for (const { debits } of isOwn ? [this.channel, watchtowers] : [watchtowers]) {
      try {
        return await readMembers(debits, first, { signal, timeoutMillis: WATCHTOWER_TIMEOUT_MILLIS });
      } catch (error) {
        if (!(error instanceof TimeoutError || error instanceof ZoneSealedError)) throw error;
      }
    }
    return undefined;
  }

  /** Returns the payment's debit if a watchtower or the store proves it. Its absence proves nothing. */
  async findProof(payment: PaymentKey, signal: AbortSignal): Promise<StateRecord | undefined> {
    const { zone } = parseAddress(this.state.address);
    const debit = await this.keyChannels.findProof(zone, payment, signal, this.state);
    const record = debit?.record ?? (await this.#findStoredRecord(formatPaymentKey(payment)));
    return record?.status === 'pending' ? this.#refreshAtWatchtowers(record, signal) : record;
  }

  /** Only their current read asks the recipient's zone and the ledger. Without one, it returns `record`. */
  async #refreshAtWatchtowers(record: StateRecord, signal: AbortSignal): Promise<StateRecord> {
    const { debits } = this.keyChannels.createObservedChannel(
      parseAddress(this.state.address).zone,
      this.state,
    );
    const options = { from: getSequence(record), limit: 1, signal, timeoutMillis: WATCHTOWER_TIMEOUT_MILLIS };
    return (await ignoreTimeout(debits.getPage(options)))?.entries[0]?.record ?? record;
  }

  /** Returns the payment if the store holds its last status. */
  async findFinalPayment(key: string): Promise<PaymentStatus | undefined> {
    const record = await this.#findStoredRecord(key);
    return record && record.status !== 'pending' ? describeRecord(record, true) : undefined;
  }

  async #findStoredRecord(key: string): Promise<StateRecord | undefined> {
    const record = this.state.findRecord(key);
    if (record) await this.state.save();
    return record;
  }

  async #askZone(payment: PaymentKey, signal: AbortSignal): Promise<PaymentStatus> {
    const key = formatPaymentKey(payment);
    for (let hasCancelled = false; ;) {
      const attempts = this.state.attempts.listSent(key);
      const {
        debits: [debit],
        view,
      } = await this.readHead([payment], signal);
      if (debit) return describeDebit(debit);
      // A concurrent read or payment may have seen a later head than this search did.
      if (this.state.listRecords(key).length > 0 || attempts.some(({ state }) => state === 'debited')) {
        await sleep(10, signal, 'the search lags behind the state chain');
        continue;
      }
      // A view shows only 10 s after their expiry that they are void. This affects no valid transfer.
      if (!hasCancelled && this.state.attempts.haveExpired(key, view.zoneTime)) {
        hasCancelled = true;
        await this.cancelTransfers(view.zoneTime - 1n, signal);
        continue;
      }
      const isSent = this.state.attempts.listSent(key).length > 0;
      if (!isSent && this.state.attempts.lostTransferExpiry === undefined)
        return { ...payment, status: 'not_found' };
      const cause = new NereidError(
        isSent ? 'a transfer was sent, and the zone can sign it until it expires' : LOST_TRANSFER_MESSAGE,
      );
      return { ...payment, status: 'unknown', cause };
    }
  }

  /** Stores the channel's exit and the zone's time, which bounds the lost store's transfers, if the zone answers. */
  async recordRestore(signal: AbortSignal): Promise<void> {
    const { state } = this;
    state.attempts.lostTransferExpiry = UNKNOWN_EXPIRY;
    await runWithDeadline({ signal }, WATCHTOWER_TIMEOUT_MILLIS, (readSignal) =>
      this.#readView(readSignal),
    ).then(
      (view) => state.attempts.abandonExpired(view),
      () => undefined,
    );
    await state.save();
  }

  /** Decides the stored transfers of a sealed zone. Returns its watchtowers, once its books are frozen. */
  async resolveAfterSeal(callSignal: AbortSignal): Promise<Channel | undefined> {
    const { zone } = parseAddress(this.state.address);
    if (!(await this.keyChannels.checkFreeze(zone, callSignal))) return undefined;
    const watchtowers = this.keyChannels.createObservedChannel(zone, this.state);
    return runWithDeadline({ signal: callSignal }, WATCHTOWER_TIMEOUT_MILLIS, async (signal) => {
      const lastSequence = getSequence((await watchtowers.getEvidence({ signal })).state);
      for (const attempt of this.state.attempts.list())
        if (attempt.terms.sequence > lastSequence) this.state.attempts.abandon(attempt);
      await resolveAttempts(this.state, watchtowers, lastSequence, signal);
      return watchtowers;
    });
  }

  async #askAfterSeal(payment: PaymentKey, signal: AbortSignal): Promise<PaymentStatus | undefined> {
    const watchtowers = await this.resolveAfterSeal(signal);
    if (!watchtowers) return undefined;
    const debit =
      (await searchDebit(watchtowers.debits, payment, { signal })).debit ??
      (await this.otherChannels.findDebits([payment], undefined, signal))[0];
    return debit ? describeDebit(debit) : { ...payment, status: 'not_found' };
  }

  /** The view's time and exit flag rule out only later debits, so the evidence must have all earlier ones. */
  async #readOwnHead(signal: AbortSignal): Promise<[ChannelView, ChannelEvidence]> {
    const [view, first] = await Promise.all([this.#readView(signal), this.channel.getEvidence({ signal })]);
    const evidence =
      getSequence(first.state) < view.sequence ? await this.channel.getEvidence({ signal }) : first;
    const sequence = getSequence(evidence.state);
    requireEvidence(
      sequence >= view.sequence,
      `the zone's evidence ends at sequence ${sequence}, but its view at ${view.sequence}`,
    );
    return [view, evidence];
  }

  async #readView(signal: AbortSignal): Promise<ChannelView> {
    const view = await this.channel.getView({ signal });
    if (view.exiting) await this.state.acceptExit();
    return view;
  }
}
