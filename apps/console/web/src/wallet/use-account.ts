import type { Nereid } from '@nereid/sdk';
import { useEffect, useState } from 'preact/hooks';
import { usePoll } from '../hooks.js';
import { type Account, openAccount, type Role } from './accounts.js';
import { describeWalletError } from './messages.js';

/** Short, so that an outage shows soon. A poll is repeated anyway. */
export const READ_OPTIONS = { timeoutMillis: 8000 };

/** Opens the account of `role`, and renders again whenever one of its payments changes. */
export function useAccount(client: Nereid, role: Role): { account?: Account; error?: string } {
  const { value: account, error } = usePoll(() => openAccount(client, role), 1000, role, describeWalletError);
  const [, setVersion] = useState(0);
  useEffect(() => account?.tracker.subscribe(() => setVersion((version) => version + 1)), [account]);
  return { account, error };
}
