import assert from 'node:assert/strict';
import { test } from 'node:test';
import { hexToBytes } from '@noble/hashes/utils.js';
import { SigningKey, verifySignature } from '../src/protocol/ed25519.js';
import { readJson } from './support/fixtures.js';

const cases = readJson('test-vectors/ed25519.json') as {
  name: string;
  public_key: string;
  message: string;
  signature: string;
  expected: boolean;
}[];

async function assertVectorsPass(): Promise<void> {
  assert.ok(cases.length > 0);
  for (const { name, public_key: key, message, signature, expected } of cases) {
    assert.equal(await verifySignature(key, hexToBytes(message), signature), expected, name);
  }
}

test('the signature rule matches every vector', assertVectorsPass);

test('the vectors pass if WebCrypto accepts nothing', async (context) => {
  const verify = context.mock.method(crypto.subtle, 'verify', () => Promise.resolve(false));
  await assertVectorsPass();
  assert.ok(verify.mock.callCount() > 0);
});

test('a lenient WebCrypto never sees an invalid encoding', async (context) => {
  context.mock.method(crypto.subtle, 'verify', () => Promise.resolve(true));
  const edgeCases = cases.filter(({ name }) =>
    /^(non-canonical|small-order A|S \+ (8 )?L|S = L$)/.test(name),
  );
  assert.ok(edgeCases.length > 30);
  for (const { name, public_key: key, message, signature } of edgeCases) {
    assert.equal(await verifySignature(key, hexToBytes(message), signature), false, name);
  }
});

test('signing and verification work without WebCrypto', async (context) => {
  const key = SigningKey.generate();
  const message = Uint8Array.of(1, 2, 3);
  const expected = await key.sign(message);
  context.mock.getter(globalThis.crypto, 'subtle', () => undefined);
  assert.equal(await SigningKey.fromSeed(key.exportSeed()).sign(message), expected);
  assert.equal(await verifySignature(key.publicKey, message, expected), true);
});

test('serializing a key does not reveal its seed', () => {
  const key = SigningKey.generate();
  assert.equal(JSON.stringify(key), `{"publicKey":"${key.publicKey}"}`);
});
