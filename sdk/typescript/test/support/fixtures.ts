import { readFileSync } from 'node:fs';
import { fileURLToPath } from 'node:url';
import type { Json } from '../../src/index.js';

/** This file runs from dist/test/support. */
export const REPOSITORY_ROOT = fileURLToPath(new URL('../../../../../', import.meta.url));

export function readJson(path: string): unknown {
  return JSON.parse(readFileSync(REPOSITORY_ROOT + path, 'utf8'));
}

export const vectors = readJson('test-vectors/protocol.json') as Record<string, Json>;

export const evidenceVectors = readJson('test-vectors/evidence.json') as {
  genesis: Json;
  heads: Record<string, Json>;
  cases: {
    name: string;
    valid: boolean;
    type: 'receipt' | 'state_record' | 'credit_record' | 'title_proof' | 'ledger_head';
    head: string;
    evidence: Json;
  }[];
};

/** Responses of the Java servers and CLI, recorded from a development cluster. */
export const recorded = readJson('sdk/typescript/test/fixtures/dev-cluster.json') as {
  genesis: Json;
  audit: Json;
  invoice_uri: string;
  webhook: { secret: string; headers: Record<string, string>; body: string };
};

function changeLeaf(leaf: string | number | boolean): Json {
  if (typeof leaf === 'boolean') return !leaf;
  if (typeof leaf === 'number') return leaf + 1;
  if (/^\d{1,39}$/.test(leaf)) return String(BigInt(leaf) + 1n);
  return (leaf.startsWith('0') ? '1' : '0') + leaf.slice(1);
}

/** Yields one copy of `json` for each of its leaves, with that leaf changed. */
export function* listMutations(json: Json | undefined, path = ''): Generator<[path: string, mutated: Json]> {
  if (json === null || json === undefined) return;
  if (typeof json !== 'object') {
    yield [path, changeLeaf(json)];
    return;
  }
  for (const [key, child] of Object.entries(json)) {
    for (const [leafPath, mutated] of listMutations(child, `${path}/${key}`)) {
      yield [leafPath, Array.isArray(json) ? json.with(Number(key), mutated) : { ...json, [key]: mutated }];
    }
  }
}
