import { base64urlnopad } from '@scure/base';
import { address, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import { decodeVersioned, encodeVersioned, struct, type ValueOf } from '../encoding/codec.js';
import { createStringCodec, hash, type Hex, positiveU64, signature, u64 } from '../encoding/primitives.js';
import { describeValue, InputError, prefixField, requireEqual, requireEvidence } from '../errors.js';
import { referenceText } from '../protocol/channel-types.js';
import { type SigningKey, verifySignature } from '../protocol/ed25519.js';
import { encodeMessage, Tag } from '../protocol/messages.js';

const URI_PREFIX = 'nereid:invoice/';
const MAX_URI_LENGTH = 2048;

const InvoiceTerms = struct({
  networkId: hash,
  merchant: address,
  amount: positiveU64,
  reference: referenceText,
  expiresAt: u64,
  description: createStringCodec(256),
});
type InvoiceTerms = ValueOf<typeof InvoiceTerms>;
const SignedInvoice = struct({ terms: InvoiceTerms, signature });

/** A merchant's signed payment request. `uri` holds all of it, and is what a QR code encodes. */
export type Invoice = InvoiceTerms & { readonly uri: string };

export async function signInvoice(key: SigningKey, terms: InvoiceTerms): Promise<Invoice> {
  const signed = { terms, signature: await key.sign(encodeMessage(Tag.INVOICE, InvoiceTerms, terms)) };
  return { ...terms, uri: URI_PREFIX + base64urlnopad.encode(encodeVersioned(SignedInvoice, signed)) };
}

export async function parseInvoice(text: string, networkId: Hex): Promise<Invoice> {
  const uri = text.trim();
  if (uri.length > MAX_URI_LENGTH || uri.slice(0, URI_PREFIX.length).toLowerCase() !== URI_PREFIX) {
    throw new InputError(
      `expected ${URI_PREFIX} and at most ${MAX_URI_LENGTH} characters, got ${describeValue(uri)}`,
      'invoice',
    );
  }
  const { terms, signature } = decodePayload(uri.slice(URI_PREFIX.length));
  requireEqual("the invoice's network_id", terms.networkId, networkId);
  if (parseAddress(terms.merchant).zone === LEDGER_ZONE) {
    throw new InputError(`${terms.merchant} is a ledger account, expected a channel`, 'invoice.merchant');
  }
  requireEvidence(
    await verifySignature(
      parseAddress(terms.merchant).publicKey,
      encodeMessage(Tag.INVOICE, InvoiceTerms, terms),
      signature,
    ),
    "the merchant's signature of the invoice is invalid",
  );
  return { ...terms, uri };
}

function decodePayload(payload: string): ValueOf<typeof SignedInvoice> {
  try {
    return decodeVersioned(SignedInvoice, base64urlnopad.decode(payload));
  } catch (error) {
    throw prefixField(error instanceof InputError ? error : new InputError('invalid Base64url'), 'invoice');
  }
}
