// The console server's API. Ledger heads and audits are verified here; the rest is unsigned.
import {
  type Address,
  AuditProof,
  type AuditResult,
  type Hex,
  LedgerHead,
  Nereid,
  Verifier,
} from '@nereid/sdk';
import { describeError } from '../format.js';
import { extractFlows, type Flows } from './netting.js';

const TIMEOUT_MILLIS = 10_000;
/** For a request that waits for ledger blocks. */
const LEDGER_BLOCK_TIMEOUT_MILLIS = 35_000;

export interface Network {
  /** Only the development wallet makes requests with it. */
  readonly client: Nereid;
  /** Takes its keys from the heads and proofs that it verifies, and contacts no node. */
  readonly verifier: Verifier;
  readonly hasFaucet: boolean;
  readonly hasSupport: boolean;
  readonly zoneWatchtowers: readonly (readonly string[])[];
}

export interface Traffic {
  readonly final_rate: number;
  readonly refused_rate: number;
  readonly overloaded_rate: number;
  readonly p50_millis?: number;
  readonly p99_millis?: number;
}

export interface NodeReport {
  readonly name: string;
  /** The zone server that runs a replica, unless the replica is a process. */
  readonly server?: string;
  readonly error?: string;
  readonly gauges: Readonly<Record<string, number>>;
}

/** One reason why `nereid status` fails. It is a node's, or else a whole zone's. */
export interface Problem {
  readonly node?: string;
  readonly zone?: number;
  readonly check: string;
  readonly disqualifying: boolean;
  readonly message: string;
}

export interface Overview {
  /** The console's clock, in Unix milliseconds. */
  readonly time: string;
  readonly problems: readonly Problem[];
  readonly warnings: readonly string[];
  readonly sealedZones: readonly number[];
  readonly zoneWatchtowers: Network['zoneWatchtowers'];
  readonly ledger?: LedgerHead;
  readonly nodes: readonly NodeReport[];
  readonly zones: readonly Traffic[];
  readonly history: readonly { readonly time: string; readonly traffic: Traffic }[];
}

export interface ValidAudit {
  readonly isValid: true;
  readonly proof: AuditProof;
  readonly result: AuditResult;
  /** Why `nereid audit` rejects the proof, whatever its age, although all that it holds is valid. */
  readonly incompleteness?: string;
  readonly flows: Flows;
  readonly verificationMillis: number;
}
export type Audit = ValidAudit | { readonly isValid: false; readonly reason: string };

export interface Exit {
  readonly channel: Address;
  readonly phase:
    'queued' | 'awaiting_acknowledgement' | 'challenge_window' | 'awaiting_attestation' | 'due' | 'paid';
  readonly balance: string;
  readonly included_at: string;
  readonly blocks_until_due?: string;
  readonly paid_total: string;
  readonly waiting_total: string;
}

async function fetchJson<T>(path: string, init: RequestInit = {}): Promise<T> {
  const response = await fetch(`api/${path}`, { signal: AbortSignal.timeout(TIMEOUT_MILLIS), ...init });
  const body: unknown = await response.json();
  if (!response.ok) throw new Error((body as { message: string }).message);
  return body as T;
}

export async function loadNetwork(): Promise<Network> {
  const config = await fetchJson<{
    network: { topology: { zone_watchtowers: string[][] } };
    has_faucet: boolean;
    has_support: boolean;
  }>('config');
  const client = new Nereid(config.network);
  return {
    client,
    verifier: new Verifier(client.genesis),
    hasFaucet: config.has_faucet,
    hasSupport: config.has_support,
    zoneWatchtowers: config.network.topology.zone_watchtowers,
  };
}

export async function fetchOverview({ verifier, zoneWatchtowers }: Network): Promise<Overview> {
  const body = await fetchJson<
    Omit<Overview, 'ledger' | 'sealedZones' | 'zoneWatchtowers'> & {
      ledger?: unknown;
      sealed_zones: number[];
    }
  >('overview');
  const ledger = body.ledger === undefined ? undefined : LedgerHead.fromJson(body.ledger);
  if (ledger) await verifier.verifyLedgerHead(ledger);
  return { ...body, ledger, sealedZones: body.sealed_zones, zoneWatchtowers };
}

/** Rejects if no proof arrives. An invalid proof is a result, so that it replaces the last valid one. */
export async function fetchAudit({ verifier }: Network, cut: 'newest' | 'next' = 'newest'): Promise<Audit> {
  const body = await (cut === 'next'
    ? fetchJson<unknown>('audit/next', { signal: AbortSignal.timeout(LEDGER_BLOCK_TIMEOUT_MILLIS) })
    : fetchJson<unknown>('audit'));
  const startTime = performance.now();
  try {
    const proof = AuditProof.fromJson(body);
    let incompleteness: string | undefined;
    const result = await verifier.verifyAudit(proof, { epoch: proof.epoch }).catch((error: unknown) => {
      incompleteness = describeError(error);
      return verifier.verifyPartialAudit(proof);
    });
    return {
      isValid: true,
      proof,
      result,
      incompleteness,
      flows: extractFlows(proof),
      verificationMillis: performance.now() - startTime,
    };
  } catch (error) {
    return { isValid: false, reason: describeError(error) };
  }
}

export function fetchExits(
  zone: number,
  fromIndex: number,
  limit: number,
): Promise<{ exits: Exit[]; exit_count: string }> {
  return fetchJson(`zones/${zone}/exits?from=${fromIndex}&limit=${limit}`);
}

/** What the console's server has found and verified. */
export interface SupportReport {
  readonly payments: readonly {
    readonly id: Hex;
    readonly time: string;
    readonly sender?: Address;
    readonly recipient: Address;
    readonly amount: string;
    readonly reference: string;
    readonly status: string;
    readonly finality_unknown?: boolean;
  }[];
  readonly has_more: boolean;
  readonly next_page?: string;
  readonly refusal?: { readonly time: string; readonly zone: number; readonly reason: string };
  readonly channels: readonly {
    readonly address: Address;
    readonly balance?: string;
    readonly exit?: Exit;
  }[];
  readonly warnings: readonly string[];
}

export function searchPayments(subject: string, reference: string, page?: string): Promise<SupportReport> {
  return fetchJson('support', {
    method: 'POST',
    headers: { 'content-type': 'application/json' },
    body: JSON.stringify({ subject, reference: reference.trim() === '' ? undefined : reference, page }),
    signal: AbortSignal.timeout(LEDGER_BLOCK_TIMEOUT_MILLIS),
  });
}

export function requestDeposit(address: Address): Promise<{ id: Hex; amount: string }> {
  return fetchJson('faucet', {
    method: 'POST',
    headers: { 'content-type': 'application/json' },
    body: JSON.stringify({ address }),
    signal: AbortSignal.timeout(LEDGER_BLOCK_TIMEOUT_MILLIS),
  });
}
