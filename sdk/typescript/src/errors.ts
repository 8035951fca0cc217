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

/** The call's timeout elapsed or its signal was aborted. `cause` is the last failed attempt. */
export class TimeoutError extends NereidError {
  override name = 'TimeoutError';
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

export function requireEqual<T extends string | number | bigint>(
  field: string,
  actual: T,
  expected: T,
): void {
  if (actual !== expected) {
    throw new VerificationError(`${field} is ${String(actual)}, expected ${String(expected)}`);
  }
}
