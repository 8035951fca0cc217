import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, utf8ToBytes } from '@noble/hashes/utils.js';
import { formatPaymentKey, type PaymentKey } from './references.js';

const DIGEST_LENGTH = 8;
/** Every save rewrites the digests, which then take 16 KB. A longer chain is searched by the zone. */
const MAX_DIGEST_COUNT = 2048;

const computeDigest = (payment: PaymentKey): string =>
  bytesToHex(sha256(utf8ToBytes(formatPaymentKey(payment)))).slice(0, DIGEST_LENGTH);

/** Short digests of the first states' recipients and references. A false match costs only a search. */
export class PaidKeys {
  /** One for each state from the first, in hexadecimal. */
  digests = '';

  /** Takes a verified debit, and ignores it unless it extends the digests. */
  addDebit(debit: PaymentKey & { sequence: bigint }): void {
    if (debit.sequence > MAX_DIGEST_COUNT) this.digests = '';
    else if (debit.sequence === this.#countStates() + 1n) this.digests += computeDigest(debit);
  }

  /** Returns true only if no state up to `headSequence` pays `payment`. */
  excludes(payment: PaymentKey, headSequence: bigint): boolean {
    if (headSequence > this.#countStates()) return false;
    const offset = this.digests.indexOf(computeDigest(payment));
    return offset < 0 || offset >= Number(headSequence) * DIGEST_LENGTH;
  }

  #countStates(): bigint {
    return BigInt(Math.floor(this.digests.length / DIGEST_LENGTH));
  }
}
