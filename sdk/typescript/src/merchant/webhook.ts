// The requests of `nereid listen`, which follow the Standard Webhooks signature scheme.
import { equalBytes } from '@noble/curves/utils.js';
import { hmac } from '@noble/hashes/hmac.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { base64 } from '@scure/base';
import { address } from '../encoding/address.js';
import { list, optional, parseJson, struct, type ValueOf } from '../encoding/codec.js';
import { bool, decodeUtf8, hash, text, u64, utf8Encoder } from '../encoding/primitives.js';
import { InputError, requireEqual, requireEvidence } from '../errors.js';
import { Receipt } from '../protocol/channel-types.js';
import type { Verifier } from '../protocol/verifier.js';

const WebhookEvent = struct({
  /** The same in every delivery of one event. */
  id: text,
  type: text,
  /** The channel that received the money. */
  address,
  currency: text,
  data: struct({
    sequence: u64,
    time: text,
    id: hash,
    counterparty: optional(address),
    reference: optional(text),
    amount: u64,
    decimalAmount: optional(text),
    refundedPaymentId: optional(hash),
    /** True if the payment arrived after the expiry of an invoice that the listening wallet issued. */
    late: optional(bool),
  }),
  receipt: optional(Receipt),
});
export type WebhookEvent = ValueOf<typeof WebhookEvent>;

const WebhookBatch = struct({ events: optional(list(WebhookEvent)) });

export interface WebhookRequest {
  /** The raw body. JSON that was parsed and serialized again does not verify. */
  readonly body: string | Uint8Array;
  readonly headers: Headers | Readonly<Record<string, string | string[] | undefined>>;
  /** The content of the secret file: `whsec_` and Base64. */
  readonly secret: string;
  /** The largest accepted difference between the request's timestamp and this clock. Default: 5 minutes. */
  readonly toleranceMillis?: number;
}

export async function verifyWebhook(request: WebhookRequest, verifier: Verifier): Promise<WebhookEvent> {
  const body = authenticateBody(request);
  if (parseJson(WebhookBatch, body).events)
    throw new InputError('it is a batch of events; call verifyWebhookBatch', 'body');
  return verifyEvent(parseJson(WebhookEvent, body), verifier);
}

export async function verifyWebhookBatch(
  request: WebhookRequest,
  verifier: Verifier,
): Promise<WebhookEvent[]> {
  const body = authenticateBody(request);
  const events = parseJson(WebhookBatch, body).events ?? [parseJson(WebhookEvent, body)];
  return Promise.all(events.map((event) => verifyEvent(event, verifier)));
}

async function verifyEvent(event: WebhookEvent, verifier: Verifier): Promise<WebhookEvent> {
  const { data, receipt } = event;
  requireEvidence(
    receipt !== undefined || !event.type.endsWith('_received'),
    `a ${event.type} event has no receipt`,
  );
  if (receipt) {
    const { terms } = receipt.debit.transfer;
    requireEqual('data.id', data.id, await verifier.verifyReceipt(receipt));
    requireEqual('address', event.address, terms.recipient);
    requireEqual('data.counterparty', data.counterparty ?? '', terms.sender);
    requireEqual('data.amount', data.amount, terms.amount);
    requireEqual('data.reference', data.reference ?? '', terms.reference);
  }
  return event;
}

function authenticateBody({ body, headers, secret, toleranceMillis = 300_000 }: WebhookRequest): string {
  if (typeof body !== 'string' && !(body instanceof Uint8Array)) {
    throw new InputError('expected the raw request body as a string or bytes, not parsed JSON', 'body');
  }
  const bodyBytes = typeof body === 'string' ? utf8Encoder.encode(body) : body;
  const timestamp = getHeader(headers, 'webhook-timestamp');
  const signedBytes = concatBytes(
    utf8Encoder.encode(`${getHeader(headers, 'webhook-id')}.${timestamp}.`),
    bodyBytes,
  );
  const expected = utf8Encoder.encode(`v1,${base64.encode(hmac(sha256, decodeSecret(secret), signedBytes))}`);
  const signatures = getHeader(headers, 'webhook-signature').split(/,? +/);
  requireEvidence(
    signatures.some((signature) => equalBytes(utf8Encoder.encode(signature), expected)),
    'webhook-signature does not match the body and the secret',
  );
  requireEvidence(
    Math.abs(Date.now() - Number(timestamp) * 1000) <= toleranceMillis,
    `webhook-timestamp ${timestamp} is more than ${toleranceMillis} ms from this clock`,
  );
  return decodeUtf8(bodyBytes);
}

function getHeader(headers: WebhookRequest['headers'], name: string): string {
  const entries = Symbol.iterator in headers ? [...headers] : Object.entries(headers);
  const value = entries.find(([key]) => key.toLowerCase() === name)?.[1];
  requireEvidence(value !== undefined, `the ${name} header is missing`);
  return typeof value === 'string' ? value : value.join(' ');
}

function decodeSecret(secret: string): Uint8Array {
  try {
    return base64.decode(/^whsec_(.{32,})$/.exec(secret.trim())?.[1] as string);
  } catch {
    throw new InputError('expected whsec_ and at least 24 bytes in Base64', 'secret');
  }
}
