import { concatBytes } from '@noble/hashes/utils.js';
import {
  ApiError,
  backOff,
  BINARY_MEDIA_TYPE,
  ConnectionError,
  isTransient,
  type NodeGroup,
} from '../client/node-group.js';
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
}

/**
 * Submits consecutive transfers until each is decided, and yields the decisions in order. It ends
 * after the first one that is not `debited`. Resubmitting is always safe.
 */
export async function* submitBatch(
  submissions: readonly Submission[],
  context: BatchContext,
): AsyncGenerator<Decision> {
  let decidedCount = 0;
  for (let attemptIndex = 0; ; attemptIndex++) {
    try {
      for await (const decision of submitOnce(submissions.slice(decidedCount), context)) {
        yield decision;
        decidedCount++;
        attemptIndex = 0;
        if (decision.type !== 'debited') return;
      }
      if (decidedCount === submissions.length) return;
      throw new ConnectionError('the response ended before every outcome');
    } catch (error) {
      if (!isTransient(error) && !(error instanceof ApiError && !error.body.outcomeKnown)) throw error;
      await backOff(attemptIndex, error, context.signal);
    }
  }
}

async function* submitOnce(
  submissions: readonly Submission[],
  { replicas, verifier, signal }: BatchContext,
): AsyncGenerator<Decision> {
  if (submissions.length === 0) return;
  const chunks = replicas.streamChunks({
    path: '/v1/transfers/batch',
    headers: { 'content-type': BINARY_MEDIA_TYPE },
    body: encodeVersioned(list(Submission), submissions),
    signal,
  });
  // Outcomes arrive in any order, and are verified concurrently.
  const decisions = new Map<number, Promise<Decision>>();
  let nextIndex = 0;
  for await (const frames of splitFrames(chunks)) {
    for (const frame of frames) {
      const { index, outcome } = decodeVersioned(IndexedOutcome, frame);
      const submission = submissions[index];
      requireEvidence(submission !== undefined, `outcome index ${index} is not below ${submissions.length}`);
      const decision = verifyOutcome(submission, outcome, verifier);
      // A rejection is reported when its index is reached, if ever.
      decision.catch(() => undefined);
      decisions.set(index, decision);
    }
    for (let decision; (decision = decisions.get(nextIndex)); nextIndex++) {
      yield await decision.catch((error: unknown) => {
        if (isTransient(error)) replicas.reportFailure(error);
        throw error;
      });
    }
  }
}

async function* splitFrames(chunks: AsyncIterable<Uint8Array>): AsyncGenerator<Uint8Array[]> {
  let buffer: Uint8Array = new Uint8Array();
  for await (const chunk of chunks) {
    buffer = concatBytes(buffer, chunk);
    const frames: Uint8Array[] = [];
    while (buffer.length >= 4) {
      const length = new DataView(buffer.buffer, buffer.byteOffset).getUint32(0);
      requireEvidence(length <= MAX_FRAME_BYTES, `a frame of ${length} bytes exceeds ${MAX_FRAME_BYTES}`);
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
