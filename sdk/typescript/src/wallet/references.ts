// The rules of docs/payments.md for idempotency keys.
import type { Address } from '../encoding/address.js';
import { checkField, type Codec } from '../encoding/codec.js';
import { type Hex, text, utf8Encoder } from '../encoding/primitives.js';
import { describeValue, InputError } from '../errors.js';
import { MAX_REFERENCE_BYTES, referenceText } from '../protocol/channel-types.js';

const REFUND_PREFIX = 'refund:';
const WHITE_SPACE_BEFORE_REFUND_KEY = /^(refund:[0-9a-f]{64}:)\s+/;

/** What identifies a payment among those of one key. */
export interface PaymentKey {
  readonly recipient: Address;
  readonly reference: string;
}

export const canonicalizeReference = (reference: string): string =>
  reference.normalize('NFC').trim().replace(WHITE_SPACE_BEFORE_REFUND_KEY, '$1');

export const formatPaymentKey = ({ recipient, reference }: PaymentKey): string =>
  recipient + canonicalizeReference(reference);

/** Returns the texts under which an earlier release may have signed `reference`, canonical form first. */
export function listSpellings(reference: string): string[] {
  const canonical = canonicalizeReference(reference);
  return [...new Set([canonical, reference, canonical.normalize('NFD')])].filter(
    (spelling) => spelling !== '' && utf8Encoder.encode(spelling).length <= MAX_REFERENCE_BYTES,
  );
}

/**
 * Returns `reference` as release 0.1.0 of the CLI signed it in an ASCII locale, with U+FFFD for each
 * non-ASCII byte, if that is another valid text. Several references share one such text.
 */
export function findMisdecodedText(reference: string): string | undefined {
  const bytes = utf8Encoder.encode(canonicalizeReference(reference));
  if (bytes.every((byte) => byte < 0x80)) return undefined;
  const misdecoded = String.fromCharCode(...Array.from(bytes, (byte) => (byte < 0x80 ? byte : 0xfffd)));
  return utf8Encoder.encode(misdecoded).length <= MAX_REFERENCE_BYTES ? misdecoded : undefined;
}

/** Returns the canonical form of `value`, which `codec` must accept. */
export function checkKeyText(field: string, codec: Codec<string>, value: string): string {
  const canonical = checkField(field, codec, canonicalizeReference(checkField(field, text, value)));
  if (canonical === '') throw new InputError(`${describeValue(value)} is empty`, field);
  if (canonical.includes('\ufffd')) {
    throw new InputError(`${describeValue(value)} has U+FFFD, so its text was decoded wrongly`, field);
  }
  return canonical;
}

/** Returns the canonical form of a reference that a caller chose. */
export function checkReference(reference: string): string {
  const canonical = checkKeyText('reference', referenceText, reference);
  if (canonical.startsWith(REFUND_PREFIX)) {
    throw new InputError(
      `${describeValue(reference)} starts with the reserved "${REFUND_PREFIX}"`,
      'reference',
    );
  }
  return canonical;
}

export const formatRefundReference = (paymentId: Hex, key: string): string =>
  `${REFUND_PREFIX}${paymentId}:${key}`;
