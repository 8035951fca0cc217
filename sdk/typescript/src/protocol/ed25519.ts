// @noble/curves defines which signatures are valid. WebCrypto, where it has Ed25519, only makes
// signing and the acceptance of ordinary signatures faster (journal/typescript-performance.md).
import { ed25519, ED25519_TORSION_SUBGROUP } from '@noble/curves/ed25519.js';
import { bytesToNumberLE } from '@noble/curves/utils.js';
import { concatBytes, hexToBytes, randomBytes } from '@noble/hashes/utils.js';
import { BoundedCache } from '../bounded-cache.js';
import { type Bytes, encodeHex } from '../encoding/bytes.js';
import { struct } from '../encoding/codec.js';
import { hash, type Hex, u32 } from '../encoding/primitives.js';
import { describeValue, InputError } from '../errors.js';
import { hashMessage, Tag } from './messages.js';

const { p: FIELD_ORDER, n: GROUP_ORDER } = ed25519.Point.CURVE();
const Y_MASK = 2n ** 255n - 1n;
const PKCS8_PREFIX = hexToBytes('302e020100300506032b657004220420');

/** One word of a seed phrase holds it. */
const MAX_HOME_ZONE = 2047;
const KeyDerivation = struct({ seed: hash, homeZone: u32 });

const readY = (point: Uint8Array): bigint => bytesToNumberLE(point) & Y_MASK;
const SMALL_ORDER_YS = ED25519_TORSION_SUBGROUP.map((point) => readY(hexToBytes(point)));

const nativeKeys = new BoundedCache<Hex, Promise<CryptoKey | undefined>>(4096);
const signingKeys = new BoundedCache<Hex, boolean>(4096);

/** Whether the encoding is canonical and not of small order, if it is a point at all. */
function isOrdinaryEncoding(point: Uint8Array): boolean {
  const y = readY(point);
  return y < FIELD_ORDER && !SMALL_ORDER_YS.includes(y);
}

/** Whether any signature can be valid for `publicKey`. Money sent to another key could never be spent. */
export function canSign(publicKey: Hex): boolean {
  return signingKeys.getOrCompute(publicKey, () => {
    const keyBytes = hexToBytes(publicKey);
    return isOrdinaryEncoding(keyBytes) && ed25519.utils.isValidPublicKey(keyBytes, false);
  });
}

/** Resolves to undefined in an insecure browser context or a runtime without native Ed25519. */
async function importNativeKey(format: 'raw' | 'pkcs8', bytes: Uint8Array): Promise<CryptoKey | undefined> {
  try {
    return await crypto.subtle.importKey(format, bytes as Bytes, 'Ed25519', false, [
      format === 'raw' ? 'verify' : 'sign',
    ]);
  } catch {
    return undefined;
  }
}

/**
 * Applies the protocol's rule: the cofactored equation, with `S` below the group order, canonical
 * `A` and `R`, and `A` not of small order.
 */
export async function verifySignature(publicKey: Hex, message: Bytes, signature: Hex): Promise<boolean> {
  if (!/^[0-9a-f]{64}$/.test(publicKey) || !/^[0-9a-f]{128}$/.test(signature)) return false;
  const signatureBytes = hexToBytes(signature);
  // Native implementations differ on edge cases, so they see none. Their equation may also lack
  // the cofactor: it then implies the protocol's, but only an acceptance is conclusive.
  const nativeKey = await nativeKeys.getOrCompute(publicKey, async () => {
    const keyBytes = hexToBytes(publicKey);
    return isOrdinaryEncoding(keyBytes) ? importNativeKey('raw', keyBytes) : undefined;
  });
  const isAcceptedNatively =
    nativeKey !== undefined &&
    isOrdinaryEncoding(signatureBytes.subarray(0, 32)) &&
    bytesToNumberLE(signatureBytes.subarray(32)) < GROUP_ORDER &&
    (await crypto.subtle.verify('Ed25519', nativeKey, signatureBytes, message));
  return (
    isAcceptedNatively || ed25519.verify(signatureBytes, message, hexToBytes(publicKey), { zip215: false })
  );
}

/** The keys that this process has generated, and for which it has opened no wallet yet. */
export const unusedKeys = new WeakSet<SigningKey>();

/** The seed of each key, for the key file and the seed phrase, which store it with the home zone. */
export const seedsByKey = new WeakMap<SigningKey, Hex>();

export interface KeyOptions {
  /** The zone of the key's wallet. A delegate's or a ledger account's key needs none. */
  readonly homeZone?: number;
}

/**
 * An Ed25519 private key. Logging or serializing it does not reveal the seed.
 *
 * A wallet's key has a home zone (docs/payments.md). It is derived from its seed and that zone, and nothing
 * returns the derived secret, so no copy of the key can lose or change its home.
 */
export class SigningKey {
  readonly publicKey: Hex;
  readonly homeZone: number | undefined;
  readonly #secret: Uint8Array;
  #nativeKey: Promise<CryptoKey | undefined> | undefined;

  private constructor(seed: Hex, homeZone: number | undefined) {
    if (homeZone !== undefined && !(Number.isInteger(homeZone) && homeZone >= 0 && homeZone <= MAX_HOME_ZONE))
      throw new InputError(`expected 0 to ${MAX_HOME_ZONE}, got ${describeValue(homeZone)}`, 'home_zone');
    this.homeZone = homeZone;
    this.#secret = hexToBytes(
      homeZone === undefined ? seed : hashMessage(Tag.HOME_KEY, KeyDerivation, { seed, homeZone }),
    );
    this.publicKey = encodeHex(ed25519.getPublicKey(this.#secret));
    seedsByKey.set(this, seed);
  }

  static generate({ homeZone }: KeyOptions = {}): SigningKey {
    const key = new SigningKey(encodeHex(randomBytes(32)), homeZone);
    unusedKeys.add(key);
    return key;
  }

  /** `seed` is 32 bytes in hexadecimal. Without `homeZone`, it is the seed of RFC 8032. */
  static fromSeed(seed: Hex, { homeZone }: KeyOptions = {}): SigningKey {
    if (!/^[0-9a-f]{64}$/i.test(seed)) throw new InputError('expected 64 hexadecimal digits', 'seed');
    return new SigningKey(seed.toLowerCase(), homeZone);
  }

  /** Throws for a key with a home zone, which its seed alone would not restore. */
  exportSeed(): Hex {
    if (this.homeZone !== undefined)
      throw new InputError(`it has home zone ${this.homeZone}; use formatSeedPhrase or formatKeyFile`, 'key');
    return encodeHex(this.#secret);
  }

  async sign(message: Bytes): Promise<Hex> {
    const nativeKey = await (this.#nativeKey ??= importNativeKey(
      'pkcs8',
      concatBytes(PKCS8_PREFIX, this.#secret),
    ));
    return encodeHex(
      nativeKey
        ? new Uint8Array(await crypto.subtle.sign('Ed25519', nativeKey, message))
        : ed25519.sign(message, this.#secret),
    );
  }
}
