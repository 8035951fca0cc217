import { hexToBytes } from '@noble/hashes/utils.js';
import { InputError } from '../errors.js';
import { encodeHex } from './bytes.js';
import { type Codec, readFlag, rejectValue } from './codec.js';

/** Lower-case hexadecimal: a hash, a public key or a signature. */
export type Hex = string;

export const MAX_U64 = 2n ** 63n - 1n;

export const utf8Encoder = new TextEncoder();
const utf8Decoder = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true });

export function decodeUtf8(bytes: Uint8Array): string {
  try {
    return utf8Decoder.decode(bytes);
  } catch {
    throw new InputError('invalid UTF-8');
  }
}

const checkU32 = (value: unknown): number =>
  typeof value === 'number' && Number.isInteger(value) && value >= 0 && value < 2 ** 31
    ? value
    : rejectValue('an integer of 0 to 2^31 - 1', value);

export const u32: Codec<number> = {
  write: (writer, value) => writer.writeUint32(checkU32(value)),
  read: (reader) => checkU32(reader.readUint32()),
  toJson: checkU32,
  fromJson: checkU32,
};

function createIntegerCodec(minimum: bigint, maximum: bigint, byteCount: 8 | 16): Codec<bigint> {
  const checkRange = (value: unknown): bigint =>
    typeof value === 'bigint' && value >= minimum && value <= maximum
      ? value
      : rejectValue(`a bigint of ${minimum} to ${maximum}`, value);
  return {
    write(writer, value) {
      checkRange(value);
      if (byteCount === 16) writer.writeUint64(value >> 64n);
      writer.writeUint64(value);
    },
    read(reader) {
      const high = reader.readUint64();
      return checkRange(byteCount === 8 ? high : (BigInt.asIntN(64, high) << 64n) | reader.readUint64());
    },
    toJson: (value) => checkRange(value).toString(),
    fromJson: (json) =>
      typeof json === 'string' && /^-?\d{1,39}$/.test(json)
        ? checkRange(BigInt(json))
        : rejectValue('an integer in a decimal string', json),
  };
}

export const u64 = createIntegerCodec(0n, MAX_U64, 8);
export const positiveU64 = createIntegerCodec(1n, MAX_U64, 8);
export const int128 = createIntegerCodec(-(2n ** 127n), 2n ** 127n - 1n, 16);
export const cumulativeTotal = createIntegerCodec(0n, 2n ** 112n - 1n, 16);

const checkBoolean = (value: unknown): boolean =>
  typeof value === 'boolean' ? value : rejectValue('a boolean', value);

export const bool: Codec<boolean> = {
  write: (writer, value) => writer.writeByte(checkBoolean(value) ? 1 : 0),
  read: readFlag,
  toJson: checkBoolean,
  fromJson: checkBoolean,
};

export function createStringCodec(maxByteCount: number): Codec<string> {
  function checkString(value: unknown): string {
    // An unpaired surrogate would be encoded as U+FFFD, so two strings would share an encoding.
    if (typeof value !== 'string' || /\p{Surrogate}/u.test(value)) rejectValue('well-formed text', value);
    if (value.length * 3 > maxByteCount && utf8Encoder.encode(value).length > maxByteCount) {
      rejectValue(`at most ${maxByteCount} bytes of UTF-8`, value);
    }
    return value;
  }
  return {
    write(writer, value) {
      const bytes = utf8Encoder.encode(checkString(value));
      writer.writeUint32(bytes.length);
      writer.writeBytes(bytes);
    },
    read: (reader) => checkString(decodeUtf8(reader.readBytes(reader.readUint32()))),
    toJson: checkString,
    fromJson: checkString,
  };
}

export const text = createStringCodec(2 ** 31 - 1);

export function createHexCodec(byteCount: number): Codec<Hex> {
  const checkHex = (value: unknown): Hex =>
    typeof value === 'string' && value.length === 2 * byteCount && /^[0-9a-f]*$/.test(value)
      ? value
      : rejectValue(`${2 * byteCount} hexadecimal digits`, value);
  return {
    write: (writer, value) => writer.writeBytes(hexToBytes(checkHex(value))),
    read: (reader) => encodeHex(reader.readBytes(byteCount)),
    toJson: checkHex,
    fromJson: (json) => checkHex(typeof json === 'string' ? json.toLowerCase() : json),
  };
}

export const hash = createHexCodec(32);
export const publicKey = hash;
export const signature = createHexCodec(64);

const checkByteString = (value: unknown): Hex =>
  typeof value === 'string' && value.length % 2 === 0 && /^[0-9a-f]*$/.test(value)
    ? value
    : rejectValue('bytes in hexadecimal', value);

/** Bytes of any length. */
export const byteString: Codec<Hex> = {
  write(writer, value) {
    writer.writeUint32(value.length / 2);
    writer.writeBytes(hexToBytes(checkByteString(value)));
  },
  read: (reader) => encodeHex(reader.readBytes(reader.readUint32())),
  toJson: checkByteString,
  fromJson: checkByteString,
};
