import { describeValue, InputError, prefixField } from '../errors.js';
import { ByteReader, type Bytes, ByteWriter } from './bytes.js';

export type Json = string | number | boolean | null | Json[] | { [name: string]: Json };

/** Converts a type to and from its binary and JSON encodings, and rejects invalid values. */
export interface Codec<T> {
  write(writer: ByteWriter, value: T): void;
  read(reader: ByteReader): T;
  toJson(value: T): Json;
  fromJson(json: unknown): T;
}

export type ValueOf<C> = C extends Codec<infer T> ? T : never;

export interface OptionalCodec<T> extends Codec<T | undefined> {
  readonly isOptional: true;
}

type Fields = Record<string, Codec<unknown>>;
type Flatten<T> = { [K in keyof T]: T[K] } & {};
type Struct<F extends Fields> = Flatten<
  { readonly [K in keyof F as F[K] extends OptionalCodec<unknown> ? never : K]: ValueOf<F[K]> } & {
    readonly [K in keyof F as F[K] extends OptionalCodec<unknown> ? K : never]?: ValueOf<F[K]>;
  }
>;
type Union<P extends string, M extends Fields> = {
  [K in keyof M]: Flatten<Readonly<Record<P, K>> & ValueOf<M[K]>>;
}[keyof M];

export function rejectValue(expected: string, value: unknown): never {
  throw new InputError(`expected ${expected}, got ${describeValue(value)}`);
}

export function encode<T>(codec: Codec<T>, value: T, prefix: readonly number[] = []): Bytes {
  const writer = new ByteWriter();
  for (const byte of prefix) writer.writeByte(byte);
  codec.write(writer, value);
  return writer.toBytes();
}

export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const reader = new ByteReader(bytes);
  const value = codec.read(reader);
  if (reader.remainingCount > 0) throw new InputError(`${reader.remainingCount} trailing bytes`);
  return value;
}

export const FORMAT_VERSION = 1;

export function encodeVersioned<T>(codec: Codec<T>, value: T): Bytes {
  return encode(codec, value, [FORMAT_VERSION]);
}

export function decodeVersioned<T>(codec: Codec<T>, bytes: Uint8Array): T {
  if (bytes[0] !== FORMAT_VERSION) rejectValue(`format version ${FORMAT_VERSION}`, bytes[0]);
  return decode(codec, bytes.subarray(1));
}

export function parseJson<T>(codec: Pick<Codec<T>, 'fromJson'>, text: string): T {
  let json: unknown;
  try {
    json = JSON.parse(text);
  } catch {
    rejectValue('JSON', text);
  }
  return codec.fromJson(json);
}

/** Returns `value` if `codec` can encode it, or throws an `InputError` that names `field`. */
export function checkField<T>(field: string, codec: Codec<T>, value: T): T {
  try {
    codec.toJson(value);
    return value;
  } catch (error) {
    throw prefixField(error, field);
  }
}

function checkObject(value: unknown): Record<string, unknown> {
  if (typeof value !== 'object' || value === null || Array.isArray(value)) rejectValue('an object', value);
  return value as Record<string, unknown>;
}

/** Fields are encoded in declaration order. Their JSON names are the snake case of the keys. */
export function struct<F extends Fields>(definition: F): Codec<Struct<F>> {
  const fields = Object.entries(definition).map(([name, codec]) => ({
    name,
    jsonName: name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`),
    codec,
  }));

  function mapFields(
    key: 'name' | 'jsonName',
    convert: (field: (typeof fields)[number]) => unknown,
  ): unknown {
    const result: Record<string, unknown> = {};
    for (const field of fields) {
      try {
        const value = convert(field);
        if (value !== undefined && value !== null) result[field[key]] = value;
      } catch (error) {
        throw prefixField(error, field.jsonName);
      }
    }
    return result;
  }

  return {
    write(writer, value) {
      const object = checkObject(value);
      mapFields('name', ({ name, codec }) => codec.write(writer, object[name]));
    },
    read: (reader) => mapFields('name', ({ codec }) => codec.read(reader)) as Struct<F>,
    toJson(value) {
      const object = checkObject(value);
      return mapFields('jsonName', ({ name, codec }) => codec.toJson(object[name])) as Json;
    },
    fromJson(json) {
      const object = checkObject(json);
      return mapFields('name', ({ jsonName, codec }) => codec.fromJson(object[jsonName])) as Struct<F>;
    },
  };
}

export function optional<T>(codec: Codec<T>): OptionalCodec<T> {
  return {
    isOptional: true,
    write(writer, value) {
      writer.writeByte(value === undefined ? 0 : 1);
      if (value !== undefined) codec.write(writer, value);
    },
    read: (reader) => (readFlag(reader) ? codec.read(reader) : undefined),
    toJson: (value) => (value === undefined ? null : codec.toJson(value)),
    fromJson: (json) => (json === undefined || json === null ? undefined : codec.fromJson(json)),
  };
}

export function readFlag(reader: ByteReader): boolean {
  const byte = reader.readByte();
  return byte > 1 ? rejectValue('the byte 0 or 1', byte) : byte === 1;
}

export function list<T>(codec: Codec<T>): Codec<readonly T[]> {
  function mapElements<R>(elements: unknown, convert: (element: T) => R): R[] {
    if (!Array.isArray(elements)) rejectValue('an array', elements);
    return elements.map((element: T, index) => {
      try {
        return convert(element);
      } catch (error) {
        throw prefixField(error, String(index));
      }
    });
  }

  return {
    write(writer, values) {
      writer.writeUint32(values.length);
      mapElements(values, (value) => codec.write(writer, value));
    },
    read(reader) {
      // Every element takes at least one byte, so a false count fails at the end of the input.
      const values: T[] = [];
      for (let count = reader.readUint32(); count > 0; count--) values.push(codec.read(reader));
      return values;
    },
    toJson: (values) => mapElements(values, (value) => codec.toJson(value)),
    fromJson: (json) => mapElements(json, (element) => codec.fromJson(element)),
  };
}

export function enumeration<const N extends string>(names: readonly N[]): Codec<N> {
  const checkName = (name: unknown): N =>
    names.includes(name as N) ? (name as N) : rejectValue(`one of ${names.join(', ')}`, name);
  return {
    write: (writer, name) => writer.writeByte(names.indexOf(checkName(name))),
    read(reader) {
      const index = reader.readByte();
      return names[index] ?? rejectValue(`a byte below ${names.length}`, index);
    },
    toJson: checkName,
    fromJson: checkName,
  };
}

/** Converts each value to JSON only once, for a large document that is often written. */
export function cacheJson<T extends object>(codec: Codec<T>): Codec<T> {
  const cache = new WeakMap<T, Json>();
  return {
    ...codec,
    toJson(value) {
      if (!cache.has(value)) cache.set(value, codec.toJson(value));
      return cache.get(value) as Json;
    },
  };
}

/** Without `bytes`, variant bytes count from 1 in declaration order. `property` holds the member's name. */
export function union<P extends string, M extends Fields>(
  property: P,
  members: M,
  bytes?: Record<keyof M, number>,
): Codec<Union<P, M>> {
  const variants = Object.entries(members).map(([name, codec], index) => ({
    name,
    codec,
    byte: bytes?.[name] ?? index + 1,
  }));

  function findVariant(value: unknown) {
    const name = checkObject(value)[property];
    return (
      variants.find((variant) => variant.name === name) ??
      rejectValue(`${property} to be one of ${Object.keys(members).join(', ')}`, name)
    );
  }

  const addName = (name: string, member: unknown): unknown => ({ [property]: name, ...checkObject(member) });

  return {
    write(writer, value) {
      const { codec, byte } = findVariant(value);
      writer.writeByte(byte);
      codec.write(writer, value);
    },
    read(reader) {
      const byte = reader.readByte();
      const { name, codec } =
        variants.find((variant) => variant.byte === byte) ??
        rejectValue(`one of ${variants.length} variants`, byte);
      return addName(name, codec.read(reader)) as Union<P, M>;
    },
    toJson(value) {
      const { name, codec } = findVariant(value);
      return addName(name, codec.toJson(value)) as Json;
    },
    fromJson(json) {
      const { name, codec } = findVariant(json);
      return addName(name, codec.fromJson(json)) as Union<P, M>;
    },
  };
}
