import { encodeVersioned } from '../../src/encoding/codec.js';
import { type Fetch, type Json, Nereid } from '../../src/index.js';
import { CreditPage } from '../../src/protocol/api-types.js';
import type { CreditRecord } from '../../src/protocol/channel-types.js';
import { evidenceVectors } from './fixtures.js';

const topology = {
  nodes: ['ledger', 'watchtower-0'].map((name) => ({ name, url: `http://${name}` })),
  zone_watchtowers: [['watchtower-0'], ['watchtower-0']],
  gateways: [{ url: 'http://gateway', stream_url: 'http://streams' }],
};

/** Returns a client of the test vectors' network, whose requests `respond` answers. */
export function createClient(
  respond: (url: URL, signal: AbortSignal) => Response | Promise<Response>,
): Nereid {
  const fetch: Fetch = async (url, { signal }) => respond(new URL(url), signal);
  return new Nereid({ genesis: evidenceVectors.genesis, topology }, { fetch });
}

export const findEvidence = (name: string): Json =>
  evidenceVectors.cases.find((vector) => vector.name === name)?.evidence ?? null;

export const createCreditPage = (records: CreditRecord[] = []): Response =>
  new Response(
    encodeVersioned(CreditPage, {
      records,
      headSequence: records.at(-1)?.credit.state.opening.creditSequence ?? 0n,
    }),
  );

/** Returns a node's stream that sends `lines`, and stays open. */
export const createStream = (...lines: Json[]): Response =>
  new Response(
    new ReadableStream({
      start: (body) => lines.forEach((line) => body.enqueue(Buffer.from(`${JSON.stringify(line)}\n`))),
    }),
    { headers: { 'content-type': 'application/x-ndjson' } },
  );
