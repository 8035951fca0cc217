// Expands the compact encoding of a page, which docs/protocol.md defines, to the canonical one.
// The page's codec then checks the values.
import { ByteReader, type Bytes, ByteWriter } from '../encoding/bytes.js';
import { FORMAT_VERSION, readFlag, rejectValue } from '../encoding/codec.js';
import { EXTENDED_VERSION } from './channel-types.js';

export const COMPACT_PAGE_MEDIA_TYPE = 'application/vnd.nereid.page';

const COMPACT_VERSION = 2;
const HASH_BYTES = 32;
const SIGNATURE_BYTES = 64;
const SIGNED_HEADER_BYTES = 236;
const MAX_PATH_LENGTH = 32;

class Expander {
  readonly #reader: ByteReader;
  readonly #writer = new ByteWriter();
  readonly #values: Uint8Array[] = [];

  constructor(compact: Uint8Array) {
    this.#reader = new ByteReader(compact);
  }

  expandPage(copyRecord: () => void): Bytes {
    this.#writer.writeByte(FORMAT_VERSION);
    for (let count = this.#copyInteger(4); count > 0; count--) copyRecord();
    this.#copyInteger(8); // head_sequence
    this.#copyBytes(this.#reader.remainingCount); // The codec rejects trailing bytes.
    return this.#writer.toBytes();
  }

  copyStateRecord(): void {
    this.#copyDebit();
    this.#copyTotalsAndSalt();
    this.#copyBytes(1); // status
    if (this.#copyPresence()) {
      this.#shareHash(); // credit_state_hash
      this.#copyInclusion();
    }
  }

  copyCreditRecord(): void {
    this.#copyAddress();
    this.#shareHash(); // source_id
    this.#copyIntegers(8, 8); // amount, credit_sequence
    this.#shareHash(); // prior_credit_hash
    this.#copyInteger(8); // state_sequence
    this.#copyTotalsAndSalt();
    this.#copyInclusion();
    this.#copyBytes(1); // source
    if (this.#copyPresence()) this.#copyDebit();
  }

  #copyDebit(): void {
    const prefix = this.#reader.readBytes(2); // The transfer's tag and version.
    this.#writer.writeBytes(prefix);
    this.#shareHash(); // network_id
    this.#copyAddress();
    this.#copyAddress();
    this.#copyIntegers(8, 8); // amount, sequence
    this.#shareHash(); // prior_state_hash
    this.#shareHash(); // next_state_hash
    this.#copyInteger(8); // expires_at
    this.#copyBytes(this.#copyInteger(4)); // reference
    const hasGrants = prefix[1] === EXTENDED_VERSION && this.#copyExtension();
    this.#copyBytes(SIGNATURE_BYTES);
    if (hasGrants) {
      const byteCount = this.#copyInteger(4);
      this.#shareValue(byteCount, () => this.#copyBytes(byteCount));
    }
    this.#copyInteger(8); // link_sequence
    this.#copyInclusion();
  }

  /** Returns whether `grant_id` is present. */
  #copyExtension(): boolean {
    const hasGrantId = this.#copyPresence();
    if (hasGrantId) this.#shareHash();
    if (this.#copyPresence()) {
      this.#copyIntegers(4, 4); // index, count
      this.#shareHash();
    }
    return hasGrantId;
  }

  #copyTotalsAndSalt(): void {
    this.#copyIntegers(16, 16, 16);
    this.#shareHash();
  }

  #copyInclusion(): void {
    this.#shareValue(SIGNED_HEADER_BYTES, () => this.#copySignedHeader());
    this.#copyInteger(4); // index
    const pathLength = this.#copyInteger(4);
    if (pathLength > MAX_PATH_LENGTH) rejectValue(`a path of at most ${MAX_PATH_LENGTH} hashes`, pathLength);
    for (let count = pathLength; count > 0; count--) this.#shareHash();
  }

  #copySignedHeader(): void {
    this.#shareHash(); // network_id
    this.#copyIntegers(4, 4, 8); // zone, generation, height
    this.#shareHash(); // prior_hash
    this.#copyIntegers(8, 8, 8, 4); // epoch, ledger_height, time, entry_count
    this.#shareHash(); // entries_root
    this.#shareHash(); // books_hash
    this.#copyBytes(SIGNATURE_BYTES);
  }

  #copyAddress(): void {
    this.#copyBytes(2);
    this.#shareHash();
  }

  #shareHash(): void {
    this.#shareValue(HASH_BYTES, () => this.#copyBytes(HASH_BYTES));
  }

  #shareValue(byteCount: number, copyValue: () => void): void {
    const number = toNumber(this.#readDigits(4));
    if (number === 0) {
      const start = this.#writer.toBytes().length;
      copyValue();
      this.#values.push(this.#writer.toBytes().subarray(start));
      return;
    }
    const value = this.#values[number - 1];
    if (value?.length !== byteCount)
      rejectValue(`a reference to an earlier value of ${byteCount} bytes`, number);
    this.#writer.writeBytes(value);
  }

  #copyIntegers(...widths: number[]): void {
    for (const width of widths) this.#copyInteger(width);
  }

  /** The result is exact for a `width` of 4. */
  #copyInteger(width: number): number {
    const digits = this.#readDigits(width);
    for (let count = width - digits.length; count > 0; count--) this.#writer.writeByte(0);
    this.#writer.writeBytes(digits);
    return toNumber(digits);
  }

  #readDigits(width: number): Uint8Array {
    const length = this.#reader.readByte();
    if (length > width) rejectValue(`an integer of at most ${width} bytes`, length);
    return this.#reader.readBytes(length);
  }

  #copyPresence(): boolean {
    const isPresent = readFlag(this.#reader);
    this.#writer.writeByte(isPresent ? 1 : 0);
    return isPresent;
  }

  #copyBytes(byteCount: number): void {
    this.#writer.writeBytes(this.#reader.readBytes(byteCount));
  }
}

const toNumber = (digits: Uint8Array): number => digits.reduce((value, digit) => value * 256 + digit, 0);

function expandPage(body: Uint8Array, copyRecord: (expander: Expander) => void): Uint8Array {
  if (body[0] !== COMPACT_VERSION) return body;
  const expander = new Expander(body.subarray(1));
  return expander.expandPage(() => copyRecord(expander));
}

/** Returns a `StatePage` in its versioned canonical encoding, which `body` may already have. */
export const expandStatePage = (body: Uint8Array): Uint8Array =>
  expandPage(body, (expander) => expander.copyStateRecord());

/** Like `expandStatePage`, for a `CreditPage`. */
export const expandCreditPage = (body: Uint8Array): Uint8Array =>
  expandPage(body, (expander) => expander.copyCreditRecord());
