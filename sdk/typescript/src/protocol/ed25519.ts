// @noble/curves defines which signatures are valid. WebCrypto, where it has Ed25519, only makes
// signing and the acceptance of ordinary signatures faster (journal/typescript-performance.md).
import { ed25519, ED25519_TORSION_SUBGROUP } from '@noble/curves/ed25519.js';
import { bytesToNumberLE } from '@noble/curves/utils.js';
import { concatBytes, hexToBytes, randomBytes } from '@noble/hashes/utils.js';
import { BoundedCache } from '../bounded-cache.js';
import { type Bytes, encodeHex } from '../encoding/bytes.js';
import type { Hex } from '../encoding/primitives.js';
import { InputError } from '../errors.js';

const { p: FIELD_ORDER, n: GROUP_ORDER } = ed25519.Point.CURVE();
const Y_MASK = 2n ** 255n - 1n;
const PKCS8_PREFIX = hexToBytes('302e020100300506032b657004220420');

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

/** An Ed25519 private key. Logging or serializing it does not reveal the seed. */
export class SigningKey {
  readonly publicKey: Hex;
  readonly #seed: Uint8Array;
  #nativeKey: Promise<CryptoKey | undefined> | undefined;

  private constructor(seed: Uint8Array) {
    this.#seed = seed;
    this.publicKey = encodeHex(ed25519.getPublicKey(seed));
  }

  static generate(): SigningKey {
    const key = new SigningKey(randomBytes(32));
    unusedKeys.add(key);
    return key;
  }

  /** `seed` is the 32-byte seed of RFC 8032 in hexadecimal. */
  static fromSeed(seed: Hex): SigningKey {
    if (!/^[0-9a-f]{64}$/i.test(seed)) throw new InputError('expected 64 hexadecimal digits', 'seed');
    return new SigningKey(hexToBytes(seed));
  }

  exportSeed(): Hex {
    return encodeHex(this.#seed);
  }

  async sign(message: Bytes): Promise<Hex> {
    const nativeKey = await (this.#nativeKey ??= importNativeKey(
      'pkcs8',
      concatBytes(PKCS8_PREFIX, this.#seed),
    ));
    return encodeHex(
      nativeKey
        ? new Uint8Array(await crypto.subtle.sign('Ed25519', nativeKey, message))
        : ed25519.sign(message, this.#seed),
    );
  }
}
