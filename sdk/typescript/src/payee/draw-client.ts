import { verifyWhenConfirmed } from '../client/confirmation.js';
import type { Network } from '../client/network.js';
import type { Address } from '../encoding/address.js';
import type { Codec, Json } from '../encoding/codec.js';
import { requireEqual, requireEvidence } from '../errors.js';
import { Outcome } from '../protocol/api-types.js';
import type { Refusal } from '../protocol/channel-types.js';
import {
  Draw,
  DrawRequest,
  DrawRequestTerms,
  type EndedDraw,
  GrantQuery,
  GrantQueryTerms,
  type GrantStatusView,
  PreparedDraw,
  SignedGrantStatus,
  type UnpaidDraw,
} from '../protocol/draw-types.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { computeGrantId } from '../protocol/grant-rules.js';
import type { GrantChain } from '../protocol/grant-types.js';
import { computeTransferId } from '../protocol/hashes.js';
import { encodeMessage, Tag } from '../protocol/messages.js';
import { generateRandomHex } from '../protocol/signing.js';
import type { Verifier } from '../protocol/verifier.js';
import { postOrder } from '../wallet/grant-orders.js';
import { type DebitedPayment, describePayment } from '../wallet/payment.js';
import { canonicalizeReference } from '../wallet/references.js';

/** A verified answer to a request for a draw's terms. */
export type Preparation =
  | { readonly status: 'paid'; readonly payment: DebitedPayment }
  | ({ readonly status: 'unpaid' } & UnpaidDraw)
  | ({ readonly status: 'ended' } & EndedDraw);

export async function signDrawRequest(
  key: SigningKey,
  request: Omit<DrawRequest, 'signature'>,
): Promise<DrawRequest> {
  const terms = { ...request, grantId: computeGrantId(request.grants.grant.terms) };
  return { ...request, signature: await key.sign(encodeMessage(Tag.DRAW_REQUEST, DrawRequestTerms, terms)) };
}

export async function signGrantQuery(
  key: SigningKey,
  query: Omit<GrantQuery, 'signature'>,
): Promise<GrantQuery> {
  const terms = { grantId: computeGrantId(query.grants.grant.terms), nonce: query.nonce };
  return { ...query, signature: await key.sign(encodeMessage(Tag.GRANT_QUERY, GrantQueryTerms, terms)) };
}

export async function verifyPreparedDraw(
  verifier: Verifier,
  request: DrawRequest,
  answer: PreparedDraw,
): Promise<Preparation> {
  if (answer.status === 'unpaid') {
    await verifier.verifyUnpaidDraw(request, answer);
    return answer;
  }
  if (answer.status === 'ended') {
    await verifier.verifyEndedDraw(request, answer);
    return answer;
  }
  const { channel, recipient } = request.grants.grant.terms;
  const payment = await verifyDebited(verifier, answer.outcome);
  requireEqual("the payment's sender", payment.debit.transfer.terms.sender, channel);
  requireEqual("the payment's recipient", payment.recipient, recipient);
  requireEqual("the payment's reference", canonicalizeReference(payment.reference), request.reference);
  return { status: 'paid', payment };
}

async function verifyDebited(verifier: Verifier, outcome: Outcome): Promise<DebitedPayment> {
  requireEvidence(
    outcome.status === 'final' || 'debit' in outcome,
    `the outcome of a draw is ${outcome.status}, expected a debit`,
  );
  const { status } = outcome;
  const payment = status === 'final' ? { ...outcome.receipt, status } : { debit: outcome.debit, status };
  return describePayment(payment, true, await verifier.verifyPayment(payment));
}

/** The requests of one mandate's or hold's grantee to the payer's zone. Each is safe to repeat. */
export class DrawClient {
  readonly payer: Address;

  constructor(
    private readonly network: Network,
    private readonly key: SigningKey,
    readonly grants: GrantChain,
  ) {
    this.payer = grants.grant.terms.channel;
  }

  async prepareDraw(amount: bigint, reference: string, signal: AbortSignal): Promise<Preparation> {
    const { grants } = this;
    const request = await signDrawRequest(this.key, {
      grants,
      amount,
      reference,
      nonce: generateRandomHex(32),
    });
    const answer = await this.#post('/v1/draws/prepare', DrawRequest.toJson(request), PreparedDraw, signal);
    return verifyWhenConfirmed(
      () => verifyPreparedDraw(this.network.answerVerifier, request, answer),
      signal,
    );
  }

  /** Returns the verified debit or refusal. */
  async submitDraw(draw: Draw, signal: AbortSignal): Promise<DebitedPayment | Refusal> {
    const { terms } = draw.transfer;
    const outcome = await this.#post('/v1/draws', Draw.toJson(draw), Outcome, signal);
    if (outcome.status === 'refused') {
      await verifyWhenConfirmed(() => this.network.answerVerifier.verifyRefusal(terms, outcome), signal);
      return { reason: outcome.reason, inclusion: outcome.inclusion };
    }
    const payment = await verifyWhenConfirmed(
      () => verifyDebited(this.network.answerVerifier, outcome),
      signal,
    );
    requireEqual("the outcome's transfer id", payment.id, computeTransferId(terms));
    return payment;
  }

  async readStatus(signal: AbortSignal): Promise<GrantStatusView> {
    const query = await signGrantQuery(this.key, { grants: this.grants, nonce: generateRandomHex(32) });
    const answer = await this.#post('/v1/grant-status', GrantQuery.toJson(query), SignedGrantStatus, signal);
    await verifyWhenConfirmed(() => this.network.answerVerifier.verifyGrantStatus(query, answer), signal);
    return answer.status;
  }

  #post<T>(path: string, order: Json, answer: Codec<T>, signal: AbortSignal): Promise<T> {
    return postOrder(this.network, { channel: this.payer, path, order }, answer, signal);
  }
}
