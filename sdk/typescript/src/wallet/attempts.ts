import { findMaximum } from '../client/channel.js';
import type { Hex } from '../encoding/primitives.js';
import type { ChannelView } from '../protocol/api-types.js';
import {
  MAX_TRANSFER_LIFETIME_MILLIS,
  type StateRecord,
  type Submission,
  type Transfer,
} from '../protocol/channel-types.js';
import { formatPaymentKey } from './references.js';

/** A view's `zone_time` is at most this far ahead of the zone's last block, and so of its next one. */
const ZONE_TIME_LEAD_MILLIS = 10_000n;
/** The zone has not reported its time since the restore. */
export const UNKNOWN_EXPIRY = 0n;
export const LOST_TRANSFER_MESSAGE =
  'it is not paid yet, but a transfer from before the restore is valid for up to 30 s';

/** One signed transfer. `unsent` is a proof that no copy has left this process. */
export class Attempt {
  readonly terms: Transfer;
  readonly key: string;

  constructor(
    readonly submission: Submission,
    public state: 'unsent' | 'sent' | 'debited' | 'abandoned',
  ) {
    this.terms = submission.transfer.terms;
    this.key = formatPaymentKey(this.terms);
  }

  /** A state's hash covers every term of its transfer. */
  isTransferOf(record: StateRecord): boolean {
    return record.state.debit.transfer.terms.nextStateHash === this.terms.nextStateHash;
  }
}

/**
 * The signed transfers that have no outcome yet. They form a tree on the state chain: a transfer whose
 * call has ended stays here, while later payments compete for its sequence. The zone signs one branch.
 */
export class Attempts {
  /** After a restore, the zone time until which a transfer of the lost store may be valid. */
  lostTransferExpiry: bigint | undefined;
  /** The zone refuses a transfer that expires earlier, since some copy of the wallet has cancelled those. */
  minExpiry = 0n;
  readonly #bySequence = new Map<bigint, Attempt[]>();
  readonly #byKey = new Map<string, Attempt[]>();

  list(): Attempt[] {
    return [...this.#bySequence.values()].flat();
  }

  /** Returns the transfers that may still pay `key`. */
  listSent(key: string): Attempt[] {
    return this.#byKey.get(key)?.filter(({ state }) => state === 'sent') ?? [];
  }

  add(attempt: Attempt): void {
    addMember(this.#bySequence, attempt.terms.sequence, attempt);
    addMember(this.#byKey, attempt.key, attempt);
  }

  /** Takes a state that the zone signed, which decides every transfer of its sequence. */
  acceptRecord(record: StateRecord): void {
    const { sequence, nextStateHash } = record.state.debit.transfer.terms;
    for (const attempt of this.#bySequence.get(sequence) ?? []) {
      if (attempt.isTransferOf(record)) this.#remove(attempt, 'debited');
      else this.abandon(attempt);
    }
    for (const attempt of this.#bySequence.get(sequence + 1n) ?? []) {
      if (attempt.terms.priorStateHash !== nextStateHash) this.abandon(attempt);
    }
  }

  /** Abandons the transfers that the zone has not signed and that no later block can include. */
  abandonExpired({ sequence, zoneTime, exiting, creditSequence }: ChannelView): void {
    if (this.lostTransferExpiry === UNKNOWN_EXPIRY)
      this.lostTransferExpiry = zoneTime + MAX_TRANSFER_LIFETIME_MILLIS;
    if (
      exiting ||
      creditSequence === 0n ||
      zoneTime > (this.lostTransferExpiry ?? 0n) + ZONE_TIME_LEAD_MILLIS
    )
      this.lostTransferExpiry = undefined;
    for (const attempt of this.list()) {
      const isExpired = zoneTime > attempt.terms.expiresAt + ZONE_TIME_LEAD_MILLIS;
      if ((exiting || isExpired) && sequence < attempt.terms.sequence) this.abandon(attempt);
    }
  }

  /** Whether the undecided transfers for `key`, and those of a lost store, expired before `zoneTime`. */
  haveExpired(key: string, zoneTime: bigint): boolean {
    const expiries = this.listSent(key).map(({ terms }) => terms.expiresAt);
    if (this.lostTransferExpiry) expiries.push(this.lostTransferExpiry);
    return expiries.length > 0 && expiries.every((expiry) => expiry < zoneTime);
  }

  /** Returns the latest expiry of any stored transfer, and of the lost ones once a view has dated it. */
  getMaxExpiry(): bigint {
    return this.list().reduce(
      (max, { terms }) => findMaximum(max, terms.expiresAt),
      this.lostTransferExpiry ?? 0n,
    );
  }

  /** Abandons the transfers that `cancellation` covers, which the zone has refused as expired. */
  abandonCancelled({ sequence, expiresAt }: Transfer): void {
    this.minExpiry = findMaximum(this.minExpiry, expiresAt + 1n);
    if (this.lostTransferExpiry !== UNKNOWN_EXPIRY && (this.lostTransferExpiry ?? 0n) <= expiresAt)
      this.lostTransferExpiry = undefined;
    for (const attempt of this.list())
      if (attempt.terms.sequence >= sequence && attempt.terms.expiresAt <= expiresAt) this.abandon(attempt);
  }

  /** Takes an `expired` refusal. One before the expiry follows a cancellation that the zone accepted by `blockTime`. */
  acceptExpiry({ terms }: Attempt, blockTime: bigint): void {
    if (blockTime <= terms.expiresAt)
      this.minExpiry = findMaximum(this.minExpiry, blockTime + MAX_TRANSFER_LIFETIME_MILLIS + 1n);
  }

  /** Abandons `first` and every transfer that was built on it. */
  abandon(first: Attempt): void {
    let level = first.state === 'debited' ? [] : [first];
    for (let { sequence } = first.terms; level.length > 0;) {
      for (const attempt of level) this.#remove(attempt, 'abandoned');
      const stateHashes: Hex[] = level.map(({ terms }) => terms.nextStateHash);
      level = (this.#bySequence.get(++sequence) ?? []).filter(({ terms }) =>
        stateHashes.includes(terms.priorStateHash),
      );
    }
  }

  #remove(attempt: Attempt, state: 'debited' | 'abandoned'): void {
    attempt.state = state;
    removeMember(this.#bySequence, attempt.terms.sequence, attempt);
    removeMember(this.#byKey, attempt.key, attempt);
  }
}

// Both replace the array, so that a caller can iterate over the old one.
function addMember<K>(groups: Map<K, Attempt[]>, key: K, attempt: Attempt): void {
  groups.set(key, [...(groups.get(key) ?? []), attempt]);
}

function removeMember<K>(groups: Map<K, Attempt[]>, key: K, attempt: Attempt): void {
  const others = groups.get(key)?.filter((member) => member !== attempt) ?? [];
  if (others.length > 0) groups.set(key, others);
  else groups.delete(key);
}
