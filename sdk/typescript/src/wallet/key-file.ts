// The key file and the seed phrase of docs/payments.md. No message here quotes a secret.
import { chacha20poly1305 } from '@noble/ciphers/chacha.js';
import { argon2idAsync } from '@noble/hashes/argon2.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import { wordlist } from '@scure/bip39/wordlists/english.js';
import { type Address, address, formatAddress, parseAddress } from '../encoding/address.js';
import { encodeHex } from '../encoding/bytes.js';
import { encode, optional, struct, type ValueOf } from '../encoding/codec.js';
import { createHexCodec, hash, type Hex, text, u32, utf8Encoder } from '../encoding/primitives.js';
import { InputError } from '../errors.js';
import { seedsByKey, SigningKey } from '../protocol/ed25519.js';
import { generateRandomHex } from '../protocol/signing.js';

/** Releases that would ignore a home zone refuse this version. */
const HOME_ZONE_VERSION = 2;
const SEED_WORD_COUNT = 24;
const BITS_PER_WORD = 11;
/** The second recommended parameter set of RFC 9106. */
const NEW_KDF_PARAMETERS = { memoryKib: 64 << 10, iterations: 3, parallelism: 4 };
const KDF_RANGES = { memoryKib: [8 << 10, 1 << 20], iterations: [1, 64], parallelism: [1, 16] } as const;

const EncryptedSeed = struct({
  memoryKib: u32,
  iterations: u32,
  parallelism: u32,
  salt: hash,
  ciphertext: createHexCodec(48),
});
type KdfInput = Omit<ValueOf<typeof EncryptedSeed>, 'ciphertext'>;

/** An operator's key file has only `seed`. */
const KeyDocument = struct({
  version: optional(u32),
  networkId: optional(hash),
  address: optional(address),
  homeZone: optional(u32),
  seed: optional(text),
  encryptedSeed: optional(EncryptedSeed),
});

export interface KeyFile {
  readonly key: SigningKey;
  /** The wallet's zone. Absent if the file holds only a seed or a phrase. */
  readonly zone?: number;
  readonly networkId?: Hex;
}

export interface PassphraseOptions {
  readonly passphrase?: string;
}

const getSeed = (key: SigningKey): Hex => seedsByKey.get(key) as Hex;

/** Returns the words that stand for `key`: 24 for its seed, and one for its home zone. They are as secret as the key. */
export function formatSeedPhrase(key: SigningKey): string {
  const { homeZone } = key;
  const seed = getSeed(key);
  // The offset is never a multiple of 256, so a phrase that has lost its last word is invalid.
  const checksum = (sha256(hexToBytes(seed))[0] ?? 0) + (homeZone === undefined ? 0 : 1 + (homeZone % 255));
  const bits = (BigInt(`0x${seed}`) << 8n) | BigInt(checksum % 256);
  const indices = Array.from({ length: SEED_WORD_COUNT }, (_, index) =>
    Number(BigInt.asUintN(BITS_PER_WORD, bits >> BigInt((SEED_WORD_COUNT - 1 - index) * BITS_PER_WORD))),
  );
  return [...indices, ...(homeZone === undefined ? [] : [homeZone])]
    .map((index) => wordlist[index])
    .join(' ');
}

export function parseSeedPhrase(phrase: string): SigningKey {
  const words = phrase.toLowerCase().match(/\S+/g) ?? [];
  if (words.length !== SEED_WORD_COUNT && words.length !== SEED_WORD_COUNT + 1)
    throw new InputError(
      `expected ${SEED_WORD_COUNT} or ${SEED_WORD_COUNT + 1} words, got ${words.length}`,
      'phrase',
    );
  const indices = words.map((word) => wordlist.indexOf(word));
  if (indices.includes(-1))
    throw new InputError(`word ${indices.indexOf(-1) + 1} is not in the BIP-39 English list`, 'phrase');
  const bits = indices
    .slice(0, SEED_WORD_COUNT)
    .reduce((prefix, index) => (prefix << BigInt(BITS_PER_WORD)) | BigInt(index), 0n);
  const key = SigningKey.fromSeed((bits >> 8n).toString(16).padStart(64, '0'), {
    homeZone: indices[SEED_WORD_COUNT],
  });
  if (formatSeedPhrase(key) !== words.join(' '))
    throw new InputError('the checksum is wrong: a word is mistyped, missing or out of order', 'phrase');
  return key;
}

/** Returns the content of a `key.json`, which is encrypted if `passphrase` is given. */
export async function formatKeyFile(
  { key, zone, networkId }: Required<KeyFile>,
  { passphrase }: PassphraseOptions = {},
): Promise<string> {
  const { homeZone } = key;
  const version = homeZone === undefined ? 1 : HOME_ZONE_VERSION;
  const identity = { version, networkId, address: formatAddress(zone, key.publicKey), homeZone };
  if (passphrase === undefined)
    return JSON.stringify(KeyDocument.toJson({ ...identity, seed: getSeed(key) }), null, 2);
  if (passphrase === '') throw new InputError('it is empty', 'passphrase');
  const input = { ...NEW_KDF_PARAMETERS, salt: generateRandomHex(32) };
  const cipher = await createCipher(input, passphrase, identity.address);
  const encryptedSeed = { ...input, ciphertext: encodeHex(cipher.encrypt(hexToBytes(getSeed(key)))) };
  return JSON.stringify(KeyDocument.toJson({ ...identity, encryptedSeed }), null, 2);
}

/** Reads a `key.json`, an operator's key file, a seed phrase or a hexadecimal seed. */
export async function parseKeyFile(
  content: string,
  { passphrase }: PassphraseOptions = {},
): Promise<KeyFile> {
  const trimmed = content.trim();
  if (!trimmed.startsWith('{'))
    return { key: /\s/.test(trimmed) ? parseSeedPhrase(trimmed) : SigningKey.fromSeed(trimmed) };
  const {
    version = 1,
    networkId,
    address,
    homeZone,
    seed,
    encryptedSeed,
  } = KeyDocument.fromJson(parseSecretJson(trimmed));
  if (version < 1 || version > HOME_ZONE_VERSION)
    throw new InputError(`expected 1 to ${HOME_ZONE_VERSION}, got ${version}`, 'version');
  if ((homeZone !== undefined) !== (version === HOME_ZONE_VERSION))
    throw new InputError(
      `expected it exactly in version ${HOME_ZONE_VERSION}, got ${homeZone} in version ${version}`,
      'home_zone',
    );
  const key = SigningKey.fromSeed(
    encryptedSeed && address !== undefined
      ? await decryptSeed(encryptedSeed, passphrase, address)
      : (seed ?? ''),
    { homeZone },
  );
  if (address === undefined) return { key, networkId };
  const { zone, publicKey } = parseAddress(address);
  if (publicKey !== key.publicKey)
    throw new InputError(`it does not belong to the address ${address}`, 'seed');
  return { key, zone, networkId };
}

function parseSecretJson(content: string): unknown {
  try {
    return JSON.parse(content);
  } catch {
    throw new InputError('the key file is not valid JSON');
  }
}

async function decryptSeed(
  input: ValueOf<typeof EncryptedSeed>,
  passphrase: string | undefined,
  channel: Address,
): Promise<Hex> {
  if (passphrase === undefined) throw new InputError(`the key of ${channel} is encrypted`, 'passphrase');
  const cipher = await createCipher(input, passphrase, channel);
  try {
    return encodeHex(cipher.decrypt(hexToBytes(input.ciphertext)));
  } catch {
    throw new InputError(`it is wrong for ${channel}, or the key file is corrupt`, 'passphrase');
  }
}

async function createCipher(input: KdfInput, passphrase: string, channel: Address) {
  for (const [name, [minimum, maximum]] of Object.entries(KDF_RANGES)) {
    const value = input[name as keyof typeof KDF_RANGES];
    if (value < minimum || value > maximum)
      throw new InputError(`expected ${minimum} to ${maximum}, got ${value}`, `encrypted_seed.${name}`);
  }
  const cipherKey = await argon2idAsync(
    utf8Encoder.encode(passphrase.normalize('NFC')),
    hexToBytes(input.salt),
    {
      m: input.memoryKib,
      t: input.iterations,
      p: input.parallelism,
      dkLen: 32,
    },
  );
  // Each salt gives a new key that encrypts one message, so a constant nonce is safe.
  return chacha20poly1305(cipherKey, new Uint8Array(12), encode(address, channel));
}
