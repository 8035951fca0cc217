import { sha256 } from '@noble/hashes/sha2.js';
import { concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import { base32 } from '@scure/base';
import { BoundedCache } from '../bounded-cache.js';
import { encodeHex } from './bytes.js';
import { checkField, type Codec, FORMAT_VERSION, rejectValue } from './codec.js';
import { type Hex, publicKey } from './primitives.js';

/** The text of a channel's or ledger account's address: `nrd1` and 64 Base32 digits. */
export type Address = string;

/** The zone number of ledger accounts. */
export const LEDGER_ZONE = 65535;

export interface AddressParts {
  /** The lower-case text, which is what the SDK returns and compares. */
  readonly address: Address;
  readonly zone: number;
  readonly publicKey: Hex;
}

const BYTE_COUNT = 34;
const CHECKSUM_TAG = 0x08;
const textByHex = new BoundedCache<Hex, Address>(4096);
const parsedByText = new BoundedCache<string, { bytes: Uint8Array; parts: AddressParts }>(4096);

function formatBytes(bytes: Uint8Array): Address {
  return textByHex.getOrCompute(encodeHex(bytes), () => {
    const checksum = sha256(concatBytes(Uint8Array.of(CHECKSUM_TAG, FORMAT_VERSION), bytes));
    return `nrd1${base32.encode(concatBytes(bytes, checksum.subarray(0, 6))).toLowerCase()}`;
  });
}

function parseText(text: unknown) {
  const expected = 'an address (nrd1 and 64 Base32 digits)';
  if (typeof text !== 'string') rejectValue(expected, text);
  return parsedByText.getOrCompute(text, () => {
    if (!/^nrd1[a-z2-7]{64}$/i.test(text)) rejectValue(expected, text);
    const bytes = base32.decode(text.slice(4).toUpperCase()).subarray(0, BYTE_COUNT);
    const address = formatBytes(bytes);
    if (address !== text.toLowerCase()) rejectValue('an address with a valid checksum', text);
    const zone = new DataView(bytes.buffer, bytes.byteOffset).getUint16(0);
    return { bytes, parts: Object.freeze({ address, zone, publicKey: encodeHex(bytes.subarray(2)) }) };
  });
}

/** Parses an address in either letter case, and checks its checksum. */
export function parseAddress(text: string): AddressParts {
  return parseText(text).parts;
}

export function formatAddress(zone: number, key: Hex): Address {
  if (!Number.isInteger(zone) || zone < 0 || zone > LEDGER_ZONE) rejectValue('a zone of 0 to 65535', zone);
  const keyBytes = hexToBytes(checkField('publicKey', publicKey, key));
  return formatBytes(concatBytes(Uint8Array.of(zone >> 8, zone & 0xff), keyBytes));
}

export const address: Codec<Address> = {
  write: (writer, value) => writer.writeBytes(parseText(value).bytes),
  read: (reader) => formatBytes(reader.readBytes(BYTE_COUNT)),
  toJson: (value) => parseText(value).parts.address,
  fromJson: (json) => parseText(json).parts.address,
};
