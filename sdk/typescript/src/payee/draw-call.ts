import { sleep, waitUnlessAborted } from '../client/deadline.js';
import { ApiError } from '../client/http.js';
import { encode } from '../encoding/codec.js';
import type { Hex } from '../encoding/primitives.js';
import { NereidError, ReferenceConflictError, StoreError, TimeoutError, ZoneSealedError } from '../errors.js';
import { formatMoney } from '../merchant/amounts.js';
import { Transfer } from '../protocol/channel-types.js';
import type { Draw } from '../protocol/draw-types.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { computeGrantId, computePaymentLimit } from '../protocol/grant-rules.js';
import { computeTransferId } from '../protocol/hashes.js';
import type { Currency } from '../protocol/ledger-types.js';
import type {
  Abandoned,
  DebitedPayment,
  PaymentResult,
  PaymentStatus,
  PaymentTerms,
} from '../wallet/payment.js';
import type { WalletState } from '../wallet/wallet-state.js';
import type { DrawClient, Preparation } from './draw-client.js';
import type { DrawKey } from './stored-draws.js';

/** Before a draw is submitted again, and between the polls of a pending one. */
const RETRY_DELAY_MILLIS = 200;

export interface DrawParts {
  readonly client: DrawClient;
  readonly key: SigningKey;
  readonly state: WalletState;
  readonly currency: Currency;
}

/**
 * One call that draws a payment: prepare, sign, store, submit, and again after a conflict. The zone's search
 * makes it exactly-once. The store keeps `abandoned` and `not_found` truthful: while an earlier draw of the
 * payment can be debited, the call submits that one and signs no other.
 */
export class DrawCall {
  readonly #key: DrawKey;
  readonly #signedIds = new Set<Hex>();
  /** The draw that may have been debited, as far as this call knows. */
  #openDraw: Draw | undefined;
  #submittedDraw: Draw | undefined;
  #lastError: ApiError | undefined;

  constructor(
    private readonly parts: DrawParts,
    private readonly terms: PaymentTerms,
    private readonly signal: AbortSignal,
  ) {
    this.#key = { ...terms, sender: parts.client.payer };
  }

  /** Draws the payment once `turn` has resolved, and returns without waiting for a pending one. */
  async drawPayment(turn: Promise<unknown>): Promise<PaymentResult> {
    try {
      await waitUnlessAborted(turn, this.signal);
      for (;;) {
        const outcome = await this.#attemptDraw();
        if (!outcome) continue;
        await this.#forgetDraw();
        if (outcome.status === 'abandoned') return { ...this.terms, ...outcome };
        this.#requireSameAmount(outcome.amount);
        return { ...outcome, duplicate: !this.#signedIds.has(outcome.id) };
      }
    } catch (cause) {
      if (cause instanceof ReferenceConflictError) throw cause;
      const openDraw = this.#openDraw ?? this.parts.state.draws.find(this.#key);
      if (openDraw) this.#requireSameAmount(openDraw.transfer.terms.amount);
      if (openDraw) return { ...this.terms, status: 'unknown', cause };
      if (cause instanceof TimeoutError || cause instanceof StoreError || cause instanceof ZoneSealedError)
        return { ...this.terms, status: 'not_sent', cause };
      throw cause;
    }
  }

  /** Returns `result`, or its later status if it is pending and the call's deadline allows. */
  async waitForFinality(result: PaymentResult): Promise<PaymentResult> {
    while (result.status === 'pending') {
      const answer = await sleep(RETRY_DELAY_MILLIS, this.signal, 'the payment is pending')
        .then(() => this.#prepareDraw())
        .catch(() => undefined);
      if (answer?.status !== 'paid') break;
      result = { ...answer.payment, duplicate: result.duplicate };
    }
    return result;
  }

  /** Reports the payment, whatever its amount. It signs and submits no transfer. */
  async findPayment(): Promise<PaymentStatus> {
    const { recipient, reference } = this.terms;
    const stored = this.parts.state.draws.find(this.#key);
    try {
      const answer = await this.#prepareDraw();
      if (answer.status === 'paid') return answer.payment;
      if (!this.#isLive(stored, answer)) return { recipient, reference, status: 'not_found' };
      const cause = new NereidError('a draw was sent, and the zone can sign it until it expires');
      return { recipient, reference, status: 'unknown', cause };
    } catch (cause) {
      if (!(cause instanceof TimeoutError || cause instanceof ZoneSealedError)) throw cause;
      return { recipient, reference, status: 'unknown', cause };
    }
  }

  #prepareDraw(): Promise<Preparation> {
    return this.parts.client.prepareDraw(this.terms.amount, this.terms.reference, this.signal);
  }

  /** Returns nothing if another attempt must follow. */
  async #attemptDraw(): Promise<DebitedPayment | Abandoned | undefined> {
    const { client, key, state } = this.parts;
    this.#openDraw ??= state.draws.find(this.#key);
    const answer = await this.#prepareDraw();
    if (answer.status === 'paid') return answer.payment;
    const earlier = this.#openDraw;
    if (earlier && this.#isLive(earlier, answer)) {
      this.#requireSameAmount(earlier.transfer.terms.amount);
      if (earlier === this.#submittedDraw)
        await sleep(RETRY_DELAY_MILLIS, this.signal, this.#lastError ?? 'the draw has no outcome');
      return this.#submitDraw(earlier);
    }
    this.#openDraw = undefined;
    state.draws.remove(this.#key);
    if (answer.status === 'ended') return { status: 'abandoned', reason: 'grant_ended' };
    if (this.terms.amount > computePaymentLimit(client.grants))
      return { status: 'abandoned', reason: 'grant_limit' };
    const { terms, encryptedOpening, blockTime } = answer;
    const signature = await key.sign(encode(Transfer, terms));
    const draw = { transfer: { terms, signature, grants: client.grants }, encryptedOpening };
    state.draws.put(draw, blockTime);
    await state.save().catch((error: unknown) => {
      state.draws.remove(this.#key);
      throw error;
    });
    this.#signedIds.add(computeTransferId(terms));
    this.#openDraw = draw;
    return this.#submitDraw(draw);
  }

  /** Whether the zone can still debit `draw`, given that `answer` has found no payment. */
  #isLive(draw: Draw | undefined, answer: Exclude<Preparation, { status: 'paid' }>): boolean {
    if (!draw) return false;
    const { sequence, expiresAt, grantId } = draw.transfer.terms;
    if (answer.blockTime > expiresAt) return false;
    return answer.status === 'unpaid'
      ? answer.terms.sequence <= sequence
      : grantId !== computeGrantId(this.parts.client.grants.grant.terms);
  }

  async #submitDraw(draw: Draw): Promise<DebitedPayment | Abandoned | undefined> {
    const { client } = this.parts;
    const transfer = draw.transfer.terms;
    // The failure of an earlier call's draw says nothing about the present.
    const isOwn = this.#signedIds.has(computeTransferId(transfer));
    this.#submittedDraw = draw;
    try {
      const outcome = await client.submitDraw(draw, this.signal);
      if ('status' in outcome) return outcome;
      await this.#forgetDraw();
      // After the grant's expiry, the next attempt reports its end, as every later call does.
      const isExpired =
        outcome.reason === 'expired' ||
        outcome.inclusion.block.header.time > client.grants.grant.terms.expiresAt;
      if (!isOwn || isExpired) return undefined;
      return { status: 'abandoned', reason: outcome.reason, evidence: { transfer, refusal: outcome } };
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      // No signature covers an error, so the draw stays until a verified answer decides it.
      this.#lastError = error;
      return undefined;
    }
  }

  /** If the write fails, the store lists a draw that the next call resolves. */
  async #forgetDraw(): Promise<void> {
    this.#openDraw = undefined;
    this.parts.state.draws.remove(this.#key);
    await this.parts.state.save().catch(() => undefined);
  }

  #requireSameAmount(earlierAmount: bigint): void {
    const { amount, reference } = this.terms;
    const { currency } = this.parts;
    if (earlierAmount !== amount)
      throw new ReferenceConflictError(
        reference,
        formatMoney(earlierAmount, currency),
        formatMoney(amount, currency),
      );
  }
}
