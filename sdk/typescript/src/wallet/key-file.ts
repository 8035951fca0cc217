// The key file and the seed phrase of docs/payments.md. No message here quotes a secret.
import { chacha20poly1305 } from '@noble/ciphers/chacha.js';
import { argon2idAsync } from '@noble/hashes/argon2.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import { entropyToMnemonic, mnemonicToEntropy } from '@scure/bip39';
import { wordlist } from '@scure/bip39/wordlists/english.js';
import { type Address, address, formatAddress, parseAddress } from '../encoding/address.js';
import { encodeHex } from '../encoding/bytes.js';
import { encode, optional, struct, type ValueOf } from '../encoding/codec.js';
import { createHexCodec, hash, type Hex, text, u32, utf8Encoder } from '../encoding/primitives.js';
import { InputError } from '../errors.js';
import { SigningKey } from '../protocol/ed25519.js';
import { generateRandomHex } from '../protocol/signing.js';

const VERSION = 1;
const WORD_COUNT = 24;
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
  seed: optional(text),
  encryptedSeed: optional(EncryptedSeed),
});

export interface KeyFile {
  readonly key: SigningKey;
  /** Absent if the file holds only a seed or a phrase. */
  readonly zone?: number;
  readonly networkId?: Hex;
}

export interface PassphraseOptions {
  readonly passphrase?: string;
}

/** Returns the 24 words that stand for `key`, with a checksum. They are as secret as the key. */
export function formatSeedPhrase(key: SigningKey): string {
  return entropyToMnemonic(hexToBytes(key.exportSeed()), wordlist);
}

export function parseSeedPhrase(phrase: string): SigningKey {
  const words = phrase.toLowerCase().match(/\S+/g) ?? [];
  if (words.length !== WORD_COUNT)
    throw new InputError(`expected ${WORD_COUNT} words, got ${words.length}`, 'phrase');
  const unknownIndex = words.findIndex((word) => !wordlist.includes(word));
  if (unknownIndex >= 0)
    throw new InputError(`word ${unknownIndex + 1} is not in the BIP-39 English list`, 'phrase');
  try {
    return SigningKey.fromSeed(encodeHex(mnemonicToEntropy(words.join(' '), wordlist)));
  } catch {
    throw new InputError('the checksum is wrong: a word is mistyped or out of order', 'phrase');
  }
}

/** Returns the content of a `key.json`, which is encrypted if `passphrase` is given. */
export async function formatKeyFile(
  { key, zone, networkId }: Required<KeyFile>,
  { passphrase }: PassphraseOptions = {},
): Promise<string> {
  const identity = { version: VERSION, networkId, address: formatAddress(zone, key.publicKey) };
  if (passphrase === undefined)
    return JSON.stringify(KeyDocument.toJson({ ...identity, seed: key.exportSeed() }), null, 2);
  if (passphrase === '') throw new InputError('it is empty', 'passphrase');
  const input = { ...NEW_KDF_PARAMETERS, salt: generateRandomHex(32) };
  const cipher = await createCipher(input, passphrase, identity.address);
  const encryptedSeed = { ...input, ciphertext: encodeHex(cipher.encrypt(hexToBytes(key.exportSeed()))) };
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
    version = VERSION,
    networkId,
    address,
    seed,
    encryptedSeed,
  } = KeyDocument.fromJson(parseSecretJson(trimmed));
  if (version !== VERSION) throw new InputError(`expected ${VERSION}, got ${version}`, 'version');
  const key = SigningKey.fromSeed(
    encryptedSeed && address !== undefined
      ? await decryptSeed(encryptedSeed, passphrase, address)
      : (seed ?? ''),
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
