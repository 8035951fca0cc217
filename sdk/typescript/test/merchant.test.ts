import assert from 'node:assert/strict';
import { createHmac } from 'node:crypto';
import { test } from 'node:test';
import { formatAmount, Genesis, InputError, parseAmount, VerificationError, Verifier } from '../src/index.js';
import { parseInvoice } from '../src/merchant/invoice.js';
import { verifyWebhook, verifyWebhookBatch } from '../src/merchant/webhook.js';
import { recorded, vectors } from './support/fixtures.js';

const USD = { code: 'USD', decimals: 2 };
const verifier = new Verifier(Genesis.fromJson(recorded.genesis));

test('an unambiguous amount is parsed exactly', () => {
  const scenarios: [text: string, decimals: number, expected: bigint][] = [
    ['12', 2, 1200n],
    ['12.5', 2, 1250n],
    [' 12,50 ', 2, 1250n],
    ['.07', 2, 7n],
    ['12.50 usd', 2, 1250n],
    ['1,234.50', 2, 123450n],
    ['1.234,50', 2, 123450n],
    ['1\u202f234,50', 2, 123450n],
    ['1,234,567', 0, 1234567n],
    ['0.100', 2, 10n],
    ['1.234', 3, 1234n],
    ['92233720368547758.07', 2, 2n ** 63n - 1n],
  ];
  for (const [text, decimals, expected] of scenarios)
    assert.equal(parseAmount(text, { ...USD, decimals }), expected, text);
});

test('any other amount is rejected with the cause', () => {
  const scenarios: [RegExp, string[]][] = [
    [/ambiguous/, ['1,234', '1.234', '12.500']],
    [/more than the 2 decimals/, ['0.001', '1234.567']],
    [/exceeds the maximum/, ['92233720368547758.08']],
    [
      /not a non-negative decimal/,
      ['', 'USD', '.', '-1', '1e3', '12,34,56', '1,234,56', '12 50', '5 EUR', '0x10', '1'.repeat(65)],
    ],
  ];
  for (const [expected, texts] of scenarios) {
    for (const text of texts) assert.throws(() => parseAmount(text, USD), expected, text);
  }
  assert.throws(() => parseAmount('1,234', { ...USD, decimals: 3 }), /ambiguous/);
});

test('a formatted amount parses back', () => {
  assert.equal(formatAmount(-5n, USD), '-0.05');
  for (const decimals of [0, 2, 3, 8]) {
    for (const amount of [0n, 7n, 1250n, 123456789n]) {
      assert.equal(parseAmount(formatAmount(amount, { ...USD, decimals }), { ...USD, decimals }), amount);
    }
  }
});

test("the CLI's invoice is parsed, and any change to it is rejected", async () => {
  const uri = recorded.invoice_uri;
  const { amount, reference, description } = await parseInvoice(` ${uri}\n`, verifier.networkId);
  assert.deepEqual(
    { amount, reference, description },
    { amount: 1250n, reference: 'order 17 é', description: 'A & b+c' },
  );
  await assert.rejects(parseInvoice(uri, vectors.network_id as string), /network_id/);
  for (let index = 0; index < uri.length; index++) {
    const changed = uri.slice(0, index) + (uri[index] === 'B' ? 'C' : 'B') + uri.slice(index + 1);
    await assert.rejects(
      parseInvoice(changed, verifier.networkId),
      (error) => error instanceof InputError || error instanceof VerificationError,
    );
  }
});

test("the CLI's webhook verifies only with its body, secret and time", async (context) => {
  const { webhook } = recorded;
  const { 'webhook-id': id = '', 'webhook-timestamp': timestamp = '' } = webhook.headers;
  const now = context.mock.method(Date, 'now', () => Number(timestamp) * 1000);
  const event = await verifyWebhook(webhook, verifier);
  assert.deepEqual(
    [event.type, event.data.amount, event.data.reference],
    ['payment_received', 1250n, 'order 17 é'],
  );
  assert.deepEqual(
    await verifyWebhook(
      { ...webhook, body: Buffer.from(webhook.body), headers: new Headers(webhook.headers) },
      verifier,
    ),
    event,
  );

  const validSignature = webhook.headers['webhook-signature'] ?? '';
  for (const signatures of [
    `v1,AAAA ${validSignature}`,
    `${validSignature}, v1,AAAA`,
    ['v1,AAAA', validSignature],
  ]) {
    const headers = { ...webhook.headers, 'webhook-signature': signatures };
    assert.deepEqual(await verifyWebhook({ ...webhook, headers }, verifier), event);
  }

  const body = webhook.body.replace('"amount":"1250"', '"amount":"9250"');
  const signature = createHmac('sha256', Buffer.from(webhook.secret.slice(6), 'base64'))
    .update(`${id}.${timestamp}.${body}`)
    .digest('base64');
  const scenarios: [object, RegExp][] = [
    [{ body }, /webhook-signature does not match/],
    [
      { body, headers: { ...webhook.headers, 'webhook-signature': `v1,${signature}` } },
      /data\.amount is 9250, expected 1250/,
    ],
    [{ body: {} }, /raw request body/],
    [{ secret: `whsec_${'A'.repeat(44)}` }, /webhook-signature does not match/],
    [{ secret: '' }, /secret: expected whsec_/],
    [{ headers: {} }, /the webhook-timestamp header is missing/],
  ];
  for (const [change, expected] of scenarios)
    await assert.rejects(verifyWebhook({ ...webhook, ...change }, verifier), expected);

  now.mock.mockImplementation(() => (Number(timestamp) + 301) * 1000);
  await assert.rejects(verifyWebhook(webhook, verifier), /webhook-timestamp/);
});

test("a webhook's event keeps its late mark and its decimal amount", async () => {
  const { secret, body: eventJson } = recorded.webhook;
  const body = eventJson.replace('"amount":"1250"', '"amount":"1250","late":true');
  const timestamp = String(Math.floor(Date.now() / 1000));
  const hmac = createHmac('sha256', Buffer.from(secret.slice(6), 'base64')).update(`id.${timestamp}.${body}`);
  const headers = {
    'webhook-id': 'id',
    'webhook-timestamp': timestamp,
    'webhook-signature': `v1,${hmac.digest('base64')}`,
  };
  const { data } = await verifyWebhook({ body, secret, headers }, verifier);
  assert.deepEqual([data.late, data.decimalAmount], [true, '12.50']);
});

test('a batched webhook verifies each of its events', async () => {
  const { secret, body: eventJson } = recorded.webhook;
  const signBody = (body: string) => {
    const timestamp = String(Math.floor(Date.now() / 1000));
    const hmac = createHmac('sha256', Buffer.from(secret.slice(6), 'base64')).update(
      `id.${timestamp}.${body}`,
    );
    const signature = `v1,${hmac.digest('base64')}`;
    return {
      body,
      secret,
      headers: { 'webhook-id': 'id', 'webhook-timestamp': timestamp, 'webhook-signature': signature },
    };
  };
  const event = await verifyWebhook(signBody(eventJson), verifier);
  const batch = signBody(`{"events":[${eventJson},${eventJson}]}`);
  const wrongEventJson = eventJson.replace('"amount":"1250"', '"amount":"9250"');

  assert.deepEqual(await verifyWebhookBatch(batch, verifier), [event, event]);
  assert.deepEqual(await verifyWebhookBatch(signBody(eventJson), verifier), [event]);
  await assert.rejects(verifyWebhookBatch({ ...batch, body: '{"events":[]}' }, verifier), /does not match/);
  await assert.rejects(
    verifyWebhookBatch(signBody(`{"events":[${eventJson},${wrongEventJson}]}`), verifier),
    /data\.amount is 9250/,
  );
  await assert.rejects(verifyWebhook(batch, verifier), /call verifyWebhookBatch/);
});
