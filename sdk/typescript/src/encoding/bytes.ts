import { InputError } from '../errors.js';

export type Bytes = Uint8Array<ArrayBuffer>;

const HEX_DIGITS = '0123456789abcdef';

/** Builds one flat string. Concatenating digits would leave a rope of 32 nodes for each hash. */
export function encodeHex(bytes: Uint8Array): string {
  const codes = new Array<number>(2 * bytes.length);
  for (let index = 0; index < bytes.length; index++) {
    const byte = bytes[index] as number;
    codes[2 * index] = HEX_DIGITS.charCodeAt(byte >> 4);
    codes[2 * index + 1] = HEX_DIGITS.charCodeAt(byte & 15);
  }
  return String.fromCharCode(...codes);
}

/** Appends big-endian values to a growing buffer. The codecs validate the values. */
export class ByteWriter {
  #bytes = new Uint8Array(256);
  #view = new DataView(this.#bytes.buffer);
  #length = 0;

  writeByte(value: number): void {
    const offset = this.#reserve(1);
    this.#bytes[offset] = value;
  }

  writeUint32(value: number): void {
    const offset = this.#reserve(4);
    this.#view.setUint32(offset, value);
  }

  writeUint64(value: bigint): void {
    const offset = this.#reserve(8);
    this.#view.setBigUint64(offset, value);
  }

  writeBytes(value: Uint8Array): void {
    const offset = this.#reserve(value.length);
    this.#bytes.set(value, offset);
  }

  toBytes(): Bytes {
    return this.#bytes.subarray(0, this.#length);
  }

  #reserve(byteCount: number): number {
    const offset = this.#length;
    this.#length += byteCount;
    if (this.#length > this.#bytes.length) {
      const grown = new Uint8Array(this.#length * 2);
      grown.set(this.#bytes);
      this.#bytes = grown;
      this.#view = new DataView(grown.buffer);
    }
    return offset;
  }
}

export class ByteReader {
  readonly #view: DataView;
  #offset = 0;

  constructor(private readonly bytes: Uint8Array) {
    this.#view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  get remainingCount(): number {
    return this.bytes.length - this.#offset;
  }

  readByte(): number {
    return this.#view.getUint8(this.#advance(1));
  }

  /** Returns the next byte without consuming it, or undefined at the end. */
  peekByte(): number | undefined {
    return this.bytes[this.#offset];
  }

  readUint32(): number {
    return this.#view.getUint32(this.#advance(4));
  }

  readUint64(): bigint {
    return this.#view.getBigUint64(this.#advance(8));
  }

  readBytes(byteCount: number): Uint8Array {
    return this.bytes.subarray(this.#advance(byteCount), this.#offset);
  }

  #advance(byteCount: number): number {
    if (byteCount > this.remainingCount) {
      throw new InputError(`expected ${byteCount} more bytes, found ${this.remainingCount}`);
    }
    this.#offset += byteCount;
    return this.#offset - byteCount;
  }
}
