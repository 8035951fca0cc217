import { MAX_PAGE_SIZE } from '../client/chain.js';
import type { Channel } from '../client/channel.js';
import type { Network } from '../client/network.js';
import type { NodeGroup } from '../client/node-group.js';
import { StoreError } from '../errors.js';
import type { WalletState } from './wallet-state.js';

/** This many credits are cheaper to read than a ledger head of 48 zones. */
const FIRST_PAGE_SIZE = 16n;
const HEAD_TIMEOUT_MILLIS = 3000;
const PAGE_TIMEOUT_MILLIS = 5000;

export interface CreditSource {
  /** Its observer is the wallet's state. */
  readonly channel: Channel;
  /** Who is asked for a ledger head. An older head only selects more credits. */
  readonly nodes: NodeGroup;
}

/**
 * Stores the earlier credits that an exit from a lost zone needs, newest first. The newest alone proves
 * the balance, so a failed read only ends the fetch, and the next one continues.
 */
export async function fetchMissingCredits(
  network: Network,
  state: WalletState,
  { channel, nodes }: CreditSource,
  signal: AbortSignal,
): Promise<void> {
  const firstGap = state.getCredits().findLastGap();
  if (firstGap && firstGap.to - firstGap.from >= FIRST_PAGE_SIZE)
    await network.fetchHead({ signal, timeoutMillis: HEAD_TIMEOUT_MILLIS }, nodes).catch(() => undefined);
  try {
    for (let pageSize = FIRST_PAGE_SIZE, gap; (gap = state.getCredits().findLastGap());) {
      const from = gap.to - gap.from < pageSize ? gap.from : gap.to - pageSize + 1n;
      for (let next = from; next <= gap.to;) {
        const options = { signal, timeoutMillis: PAGE_TIMEOUT_MILLIS, resolveDeliveries: false };
        const limit = Number(gap.to - next) + 1;
        const { entries } = await channel.credits.getPage({ ...options, from: next, limit });
        if (entries.length === 0) return;
        next += BigInt(entries.length);
      }
      pageSize = BigInt(Math.min(4 * Number(pageSize), MAX_PAGE_SIZE));
    }
  } catch (error) {
    if (error instanceof StoreError) throw error;
  }
}
