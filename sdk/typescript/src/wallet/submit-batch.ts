import { concatBytes } from '@noble/hashes/utils.js';
import { verifyWhenConfirmed } from '../client/confirmation.js';
import { ApiError, BINARY_MEDIA_TYPE, ConnectionError, decodeAnswer, isTransient } from '../client/http.js';
import type { NodeGroup } from '../client/node-group.js';
import { decodeVersioned, encodeVersioned, list } from '../encoding/codec.js';
import type { Hex } from '../encoding/primitives.js';
import { requireEqual, requireEvidence } from '../errors.js';
import { IndexedOutcome, type Outcome } from '../protocol/api-types.js';
import { type Refusal, type StateRecord, Submission } from '../protocol/channel-types.js';
import { computeTransferId } from '../protocol/hashes.js';
import type { Verifier } from '../protocol/verifier.js';

const MAX_FRAME_BYTES = 1 << 16;

/** The verified outcome of a transfer. All but `debited` also abandon the transfers built on it. */
export type Decision =
  | { readonly type: 'debited'; readonly id: Hex; readonly record: StateRecord }
  | { readonly type: 'refused'; readonly refusal: Refusal }
  | { readonly type: 'conflict' }
  | { readonly type: 'rejected'; readonly error: ApiError };

export interface BatchContext {
  readonly replicas: NodeGroup;
  readonly verifier: Verifier;
  readonly signal: AbortSignal;
  /** Returns false once the batch must not be sent to a further gateway. */
  readonly canRepeat?: () => boolean;
}

/**
 * Submits consecutive transfers in one request, and yields their decisions in order, as many at a time
 * as have arrived, so that they share a write. It throws if the response lacks one.
 * Resubmitting is always safe.
 */
export async function* submitBatch(
  submissions: readonly Submission[],
  context: BatchContext,
): AsyncGenerator<Decision[]> {
  try {
    yield* readDecisions(submissions, context);
  } catch (error) {
    if (isTransient(error) && !context.signal.aborted) context.replicas.reportFailure(error);
    throw error;
  }
}

async function* readDecisions(
  submissions: readonly Submission[],
  { replicas, verifier, signal, canRepeat }: BatchContext,
): AsyncGenerator<Decision[]> {
  const chunks = replicas.streamChunks({
    path: '/v1/transfers/batch',
    headers: { 'content-type': BINARY_MEDIA_TYPE },
    body: encodeVersioned(list(Submission), submissions),
    signal,
    canRepeat,
  });
  // Outcomes arrive in any order, and are verified concurrently.
  const decisions = new Map<number, Promise<Decision>>();
  let nextIndex = 0;
  for await (const frames of splitFrames(chunks)) {
    for (const frame of frames) {
      const { index, outcome } = decodeAnswer('an outcome', () => decodeVersioned(IndexedOutcome, frame));
      const submission = submissions[index];
      requireEvidence(submission !== undefined, `outcome index ${index} is not below ${submissions.length}`);
      const decision = verifyWhenConfirmed(() => verifyOutcome(submission, outcome, verifier), signal);
      // A rejection is reported when its index is reached, if ever.
      decision.catch(() => undefined);
      decisions.set(index, decision);
    }
    const verified: Decision[] = [];
    try {
      for (let decision; (decision = decisions.get(nextIndex)); nextIndex++) verified.push(await decision);
    } finally {
      // The decisions before a failed one still count.
      if (verified.length > 0) {
        replicas.reportSuccess();
        yield verified;
      }
    }
  }
  if (nextIndex < submissions.length) throw new ConnectionError('the response ended before every outcome');
}

async function* splitFrames(chunks: AsyncIterable<Uint8Array>): AsyncGenerator<Uint8Array[]> {
  let buffer: Uint8Array = new Uint8Array();
  for await (const chunk of chunks) {
    buffer = concatBytes(buffer, chunk);
    const frames: Uint8Array[] = [];
    while (buffer.length >= 4) {
      const length = new DataView(buffer.buffer, buffer.byteOffset).getUint32(0);
      if (length > MAX_FRAME_BYTES)
        throw new ConnectionError(`the answer is not from a Nereid node: a frame has ${length} bytes`);
      if (buffer.length < 4 + length) break;
      frames.push(buffer.subarray(4, 4 + length));
      buffer = buffer.subarray(4 + length);
    }
    yield frames;
  }
}

async function verifyOutcome(
  { transfer: { terms }, opening }: Submission,
  outcome: Outcome,
  verifier: Verifier,
): Promise<Decision> {
  switch (outcome.status) {
    case 'error': {
      const error = new ApiError(outcome.error);
      if (!outcome.error.outcomeKnown) throw error;
      // A device is told of no winner. An ended grant shows nothing about the reference either.
      if (outcome.error.code === 'sequence_taken' || outcome.error.code === 'grant_ended')
        return { type: 'conflict' };
      return { type: 'rejected', error };
    }
    case 'refused':
      await verifier.verifyRefusal(terms, outcome);
      return { type: 'refused', refusal: { reason: outcome.reason, inclusion: outcome.inclusion } };
    case 'conflict': {
      const winner = outcome.winner.transfer.terms;
      requireEqual("the winner's sender", winner.sender, terms.sender);
      requireEqual("the winner's sequence", winner.sequence, terms.sequence);
      requireEvidence(
        (await verifier.verifyDebit(outcome.winner)) !== computeTransferId(terms),
        'the winner of a conflict is the submitted transfer',
      );
      return { type: 'conflict' };
    }
    default: {
      const { debit, credit } =
        outcome.status === 'final' ? outcome.receipt : { debit: outcome.debit, credit: undefined };
      const record = { state: { debit, opening }, status: outcome.status, credit };
      const id = await verifier.verifyStateRecord(record);
      requireEqual("the outcome's transfer id", id, computeTransferId(terms));
      return { type: 'debited', id, record };
    }
  }
}
