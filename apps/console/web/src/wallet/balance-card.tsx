import type { Nereid } from '@nereid/sdk';
import type { ComponentChildren } from 'preact';
import { Card, ErrorNotice } from '../components/basic.js';
import { formatMoney, NO_VALUE } from '../format.js';
import { useAction, usePoll } from '../hooks.js';
import { requestDeposit } from '../model/api.js';
import { openShopper } from './accounts.js';

/** The shopper's verified balance, and the faucet. */
export function BalanceCard({ client, children }: { client: Nereid; children?: ComponentChildren }) {
  const account = usePoll(async () => {
    const wallet = await openShopper(client);
    return { address: wallet.address, balance: await wallet.getBalance() };
  }, 500);
  const faucet = useAction(async () => requestDeposit((await openShopper(client)).address));
  return (
    <Card title="Your wallet" aside="Zone 0">
      <div class="row spread">
        <output class="amount" aria-label="Balance">
          {account.value ? formatMoney(account.value.balance, client.genesis.currency) : NO_VALUE}
        </output>
        <button
          class={account.value?.balance === 0n ? 'primary' : undefined}
          disabled={faucet.isRunning}
          onClick={faucet.start}
        >
          {faucet.isRunning ? 'Waiting for a ledger block…' : 'Get test money'}
        </button>
      </div>
      <code>{account.value?.address}</code>
      <ErrorNotice error={account.error ?? faucet.error} />
      {children}
    </Card>
  );
}
