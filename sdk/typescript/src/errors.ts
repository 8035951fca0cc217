/** The base class of every error that the SDK throws. */
export class NereidError extends Error {
  override name = 'NereidError';
}

/** An argument or an encoded value is invalid. Nothing was changed. */
export class InputError extends NereidError {
  override name = 'InputError';

  constructor(
    readonly problem: string,
    /** The path of the invalid field, such as `terms.amount`. */
    readonly field = '',
  ) {
    super(field === '' ? problem : `${field}: ${problem}`);
  }
}

/** Evidence does not prove what it claims. */
export class VerificationError extends NereidError {
  override name = 'VerificationError';
}

/** Evidence is validly signed, but the known ledger head does not confirm it. A later head may. */
export class UnconfirmedEvidenceError extends VerificationError {}

/** The call's timeout elapsed or its signal was aborted. `cause` is the last failed attempt. */
export class TimeoutError extends NereidError {
  override name = 'TimeoutError';
}

/** The ledger has sealed the zone, so it will never answer again. */
export class ZoneSealedError extends NereidError {
  override name = 'ZoneSealedError';

  constructor(readonly zone: number) {
    super(`zone_sealed: zone ${zone} is sealed. Exit, then deposit the payout in another zone`);
  }
}

/** A reference was repeated with another amount. The amounts are formatted with their currency. */
export class ReferenceConflictError extends InputError {
  constructor(
    readonly reference: string,
    readonly earlierAmount: string,
    requestedAmount: string,
  ) {
    super(
      `${describeValue(reference)} is already used for a payment of ${earlierAmount} to this recipient, not ${requestedAmount}`,
      'reference',
    );
  }
}

/** A wallet's store cannot be written. `cause` is the store's own error. */
export class StoreError extends NereidError {
  override name = 'StoreError';
}

/** Another process or browser tab has the store open. */
export class StoreLockedError extends NereidError {
  override name = 'StoreLockedError';
}

/** Prefixes the field path of an `InputError`, and returns any other error unchanged. */
export function prefixField(error: unknown, field: string): unknown {
  if (!(error instanceof InputError)) return error;
  return new InputError(error.problem, error.field === '' ? field : `${field}.${error.field}`);
}

/** Formats an untrusted value for an error message. */
export function describeValue(value: unknown): string {
  if (typeof value === 'object' && value !== null) return Array.isArray(value) ? 'an array' : 'an object';
  const text = typeof value === 'string' ? JSON.stringify(value) : String(value);
  return text.length > 100 ? `${text.slice(0, 100)}...` : text;
}

export function requireEvidence(condition: boolean, problem: string): asserts condition {
  if (!condition) throw new VerificationError(problem);
}

export function requireEqual<T extends string | number | bigint | undefined>(
  field: string,
  actual: T,
  expected: T,
): void {
  if (actual !== expected) {
    throw new VerificationError(`${field} is ${String(actual)}, expected ${String(expected)}`);
  }
}
