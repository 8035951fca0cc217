// The vectors of a payee's draws, which the Java SDK also passes.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import {
  encode,
  formatAddress,
  Genesis,
  GrantEvidence,
  MemoryStore,
  type Json,
  SigningKey,
  Transfer,
  VerificationError,
  Verifier,
} from '../src/index.js';
import { signDrawRequest, signGrantQuery, verifyPreparedDraw } from '../src/payee/draw-client.js';
import {
  Draw,
  DrawRequest,
  GrantQuery,
  PreparedDraw,
  SignedGrantStatus,
} from '../src/protocol/draw-types.js';
import { createClient } from './support/fake-network.js';
import { evidenceVectors, readJson } from './support/fixtures.js';

const vectors = readJson('test-vectors/draws.json') as Record<
  'genesis' | 'draw' | 'draw_request' | 'grant_query',
  Json
> & {
  payee_seed: string;
  cases: { name: string; valid: boolean; request: Json; answer: Json }[];
  status_cases: { name: string; valid: boolean; answer: Json }[];
};
const verifier = new Verifier(Genesis.fromJson(vectors.genesis));

for (const { name, valid, request, answer } of vectors.cases) {
  test(`a payee ${valid ? 'accepts' : 'rejects'} ${name}`, async () => {
    const result = verifyPreparedDraw(verifier, DrawRequest.fromJson(request), PreparedDraw.fromJson(answer));
    await (valid ? assert.doesNotReject(result) : assert.rejects(result, VerificationError));
  });
}

for (const { name, valid, answer } of vectors.status_cases) {
  test(`a payee ${valid ? 'accepts' : 'rejects'} ${name}`, async () => {
    const result = verifier.verifyGrantStatus(
      GrantQuery.fromJson(vectors.grant_query),
      SignedGrantStatus.fromJson(answer),
    );
    await (valid ? assert.doesNotReject(result) : assert.rejects(result, VerificationError));
  });
}

test('signs the same bytes of a request, a draw and a query', async () => {
  const key = SigningKey.fromSeed(vectors.payee_seed);
  const { grants, amount, reference, nonce } = DrawRequest.fromJson(vectors.draw_request);
  const draw = Draw.fromJson(vectors.draw);
  const query = GrantQuery.fromJson(vectors.grant_query);

  assert.deepEqual(
    DrawRequest.toJson(await signDrawRequest(key, { grants, amount, reference, nonce })),
    vectors.draw_request,
  );
  assert.equal(await key.sign(encode(Transfer, draw.transfer.terms)), draw.transfer.signature);
  assert.deepEqual(Draw.toJson(draw), vectors.draw);
  assert.deepEqual(
    GrantQuery.toJson(await signGrantQuery(key, { grants: query.grants, nonce: query.nonce })),
    vectors.grant_query,
  );
});

test("the seal of a payer's zone ends its mandate", async () => {
  const nereid = createClient(({ pathname }) =>
    pathname === '/v1/ledger/head'
      ? Response.json(evidenceVectors.heads.recipient_retired_and_sealed)
      : Promise.reject(new Error('unreachable')),
  );
  const key = SigningKey.fromSeed(vectors.payee_seed);
  const { address, payee } = await nereid.openWallet({ key, zone: 0, store: new MemoryStore() });
  const { grant: mandate } = GrantQuery.fromJson(vectors.grant_query).grants;
  const channel = formatAddress(1, SigningKey.generate().publicKey);
  const terms = { ...mandate.terms, networkId: nereid.networkId, channel, recipient: address };
  const { inclusion } = GrantEvidence.fromJson(
    (readJson('test-vectors/grants.json') as Record<string, Json>).grant_evidence,
  );
  const params = {
    grant: { grants: { grant: { ...mandate, terms } }, inclusion },
    amount: 1n,
    reference: 'May',
  };

  assert.equal((await payee.getGrantStatus(params.grant)).state, 'zone_sealed');
  assert.equal((await payee.charge(params)).status, 'not_sent');
  assert.equal((await payee.getCharge(params)).status, 'unknown');
  await payee.endMandate(params.grant);
});
