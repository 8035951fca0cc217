import { base64urlnopad } from '@scure/base';
import { address, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import {
  type Codec,
  decode,
  encode,
  FORMAT_VERSION,
  list,
  optional,
  rejectValue,
  struct,
  type ValueOf,
} from '../encoding/codec.js';
import { createStringCodec, hash, type Hex, positiveU64, signature, u64 } from '../encoding/primitives.js';
import { describeValue, InputError, prefixField, requireEqual, requireEvidence } from '../errors.js';
import { referenceText } from '../protocol/channel-types.js';
import { type SigningKey, verifySignature } from '../protocol/ed25519.js';
import { Tag } from '../protocol/messages.js';
import { createSplit, type Split, SplitPart } from '../protocol/split.js';

const URI_PREFIX = 'nereid:invoice/';
const MAX_URI_LENGTH = 2048;

const plainFields = {
  networkId: hash,
  merchant: address,
  amount: positiveU64,
  reference: referenceText,
  expiresAt: u64,
  description: createStringCodec(256),
};
const PlainTerms = struct(plainFields);
/** `amount` includes the shares of other recipients. */
const InvoiceTerms = struct({ ...plainFields, shares: optional(list(SplitPart)) });
type InvoiceTerms = ValueOf<typeof InvoiceTerms>;

/** An invoice has this version exactly if it has shares, so that every wallet can pay the others. */
const SHARES_VERSION = 2;
const getVersion = ({ shares }: InvoiceTerms) => (shares ? SHARES_VERSION : FORMAT_VERSION);
const getTermsCodec = (version: number): Codec<InvoiceTerms> =>
  version === SHARES_VERSION ? InvoiceTerms : PlainTerms;
const getSignedCodec = (version: number) => struct({ terms: getTermsCodec(version), signature });
const encodeTerms = (terms: InvoiceTerms) =>
  encode(getTermsCodec(getVersion(terms)), terms, [Tag.INVOICE, getVersion(terms)]);

/** A merchant's signed payment request. `uri` holds all of it, and is what a QR code encodes. */
export type Invoice = InvoiceTerms & { readonly uri: string };

/** Returns the split that pays an invoice with shares. Its first part is the merchant's. */
export const getInvoiceSplit = ({ merchant, shares, ...terms }: InvoiceTerms): Split | undefined =>
  shares && createSplit({ ...terms, recipient: merchant }, shares);

export async function signInvoice(key: SigningKey, terms: InvoiceTerms): Promise<Invoice> {
  const version = getVersion(terms);
  const signed = { terms, signature: await key.sign(encodeTerms(terms)) };
  return {
    ...terms,
    uri: URI_PREFIX + base64urlnopad.encode(encode(getSignedCodec(version), signed, [version])),
  };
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
    await verifySignature(parseAddress(terms.merchant).publicKey, encodeTerms(terms), signature),
    "the merchant's signature of the invoice is invalid",
  );
  return { ...terms, uri };
}

function decodePayload(payload: string): { terms: InvoiceTerms; signature: Hex } {
  try {
    const bytes = base64urlnopad.decode(payload);
    const version = bytes[0];
    if (version !== FORMAT_VERSION && version !== SHARES_VERSION)
      rejectValue('format version 1 or 2', version);
    const signed = decode(getSignedCodec(version), bytes.subarray(1));
    if (getVersion(signed.terms) !== version) rejectValue('version 1 without shares', version);
    getInvoiceSplit(signed.terms);
    return signed;
  } catch (error) {
    throw prefixField(error instanceof InputError ? error : new InputError('invalid Base64url'), 'invoice');
  }
}
