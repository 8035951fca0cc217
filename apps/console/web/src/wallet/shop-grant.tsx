// What the checkout's subscription and hold share: the shop's copy of the grant, and its draws.
import {
  type Credit,
  type Currency,
  GrantEvidence,
  type GrantStatus,
  type Json,
  type Nereid,
  type PaymentResult,
  type Wallet,
} from '@nereid/sdk';
import { useState } from 'preact/hooks';
import { Badge, type Tone } from '../components/basic.js';
import { usePoll, useStoredText } from '../hooks.js';
import { type Account, getStorageKey } from './accounts.js';
import { readChain } from './history.js';
import { PaymentNotices } from './payment-notice.js';
import { READ_OPTIONS } from './use-account.js';

export interface GrantCardProps {
  readonly client: Nereid;
  readonly shopper: Account;
  readonly shop: Wallet;
}

export interface ShopGrant {
  /** The label of the next grant. It changes once one is accepted, so a repeat after a lost answer adds none. */
  readonly nextLabel: string;
  readonly current?: {
    readonly grant: GrantEvidence;
    readonly status: GrantStatus;
    /** The shop's verified credits under the grant. */
    readonly draws: readonly Credit[];
    /** Returns the reference of a draw. A payer who could guess it could pay less under it first. */
    readonly deriveReference: (index: bigint) => Promise<string>;
  };
  readonly isLoading: boolean;
  readonly isOffline: boolean;
  readonly accept: (grant: GrantEvidence) => Promise<void>;
  readonly refresh: () => void;
}

interface Stored {
  readonly count: number;
  readonly evidence?: Json;
  readonly secret?: string;
}

export function useShopGrant({ client, shop }: GrantCardProps, name: string): ShopGrant {
  const [text, setText] = useStoredText(getStorageKey(client, `${shop.address}:${name}`));
  const [version, setVersion] = useState(0);
  const { count, evidence, secret } = JSON.parse(text || '{"count":0}') as Stored;
  const { value: current, error } = usePoll(
    async () => {
      if (!evidence) return undefined;
      const grant = GrantEvidence.fromJson(evidence);
      const [status, credits] = await Promise.all([
        shop.payee.getGrantStatus(grant, READ_OPTIONS),
        readChain(shop.credits),
      ]);
      const draws = credits.filter(({ record }) => record.debit?.transfer.terms.grantId === status.id);
      const deriveReference = async (index: bigint) => {
        const digest = await crypto.subtle.digest('SHA-256', new TextEncoder().encode(`${secret}:${index}`));
        return `${grant.grants.grant.terms.label}, ${new DataView(digest).getBigUint64(0).toString(36)}`;
      };
      return { grant, status, draws, deriveReference };
    },
    1000,
    `${version}${text}`,
  );
  return {
    nextLabel: `${name} ${count + 1}`,
    current,
    isLoading: evidence !== undefined && !current,
    isOffline: error !== undefined,
    async accept(grant) {
      await shop.payee.verifyGrant(grant);
      const stored: Stored = {
        count: count + 1,
        evidence: GrantEvidence.toJson(grant),
        secret: crypto.randomUUID(),
      };
      setText(JSON.stringify(stored));
    },
    refresh: () => setVersion((previous) => previous + 1),
  };
}

const STATES: Record<GrantStatus['state'], [Tone, string]> = {
  not_logged: ['warning', 'Not logged'],
  active: ['good', 'Active'],
  expired: ['neutral', 'Expired'],
  exited: ['warning', "Ended by the payer's exit"],
  ended: ['neutral', 'Ended'],
  zone_sealed: ['warning', "Ended by its zone's seal"],
};

export function GrantBadge({ grant: { current, isOffline } }: { grant: ShopGrant }) {
  if (isOffline) return <Badge tone="warning">No answer</Badge>;
  if (!current) return null;
  const [tone, label] = STATES[current.status.state];
  return <Badge tone={tone}>{label}</Badge>;
}

export function DrawNotice({ result, currency }: { result: PaymentResult | undefined; currency: Currency }) {
  return (
    <PaymentNotices
      payments={result ? [{ ...result, outcome: result, isDraw: true }] : []}
      currency={currency}
    />
  );
}
