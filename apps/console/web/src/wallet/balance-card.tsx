import { type Nereid, type Wallet, ZoneSealedError } from '@nereid/sdk';
import type { ComponentChildren } from 'preact';
import { ActionButton, Card, ErrorNotice, Notice } from '../components/basic.js';
import { describeError, formatMoney } from '../format.js';
import { useAction, usePoll } from '../hooks.js';
import { requestDeposit } from '../model/api.js';
import { replaceAccount, type Role } from './accounts.js';
import { describeWalletError } from './messages.js';
import { READ_OPTIONS } from './use-account.js';

interface Props {
  readonly client: Nereid;
  readonly role: Role;
  readonly wallet: Wallet;
  readonly children?: ComponentChildren;
}

/** An account's verified balance. The shopper's has the faucet. */
export function BalanceCard({ client, role, wallet, children }: Props) {
  const { value: reading } = usePoll(
    () =>
      wallet.getBalance(READ_OPTIONS).then(
        (balance) => ({ balance, error: undefined }),
        (error: unknown) => ({ balance: wallet.getStoredBalance(), error }),
      ),
    500,
  );
  const faucet = useAction(
    () => requestDeposit(wallet.address),
    (error) => `The ledger has not confirmed the test money: ${describeError(error)}`,
  );
  const isSealed = reading?.error instanceof ZoneSealedError;
  return (
    <Card title={role === 'shop' ? 'The shop' : 'Your wallet'} aside={`Zone ${wallet.zone}`}>
      <div class="row spread">
        <output class="amount" aria-label="Balance">
          {formatMoney(reading?.balance ?? wallet.getStoredBalance(), client.genesis.currency)}
        </output>
        {role === 'shopper' && !isSealed && (
          <ActionButton action={faucet} isPrimary={reading?.balance === 0n}>
            {faucet.isRunning ? 'Waiting for a ledger block…' : 'Get test money'}
          </ActionButton>
        )}
      </div>
      <code>{wallet.address}</code>
      {reading?.error !== undefined && (
        <Notice tone={isSealed ? 'critical' : 'warning'} title={describeWalletError(reading.error)}>
          This is the last verified balance.{' '}
          {isSealed && (
            <button onClick={() => replaceAccount(client, role)}>Start again in an open zone</button>
          )}
        </Notice>
      )}
      <ErrorNotice error={faucet.error} />
      {children}
    </Card>
  );
}
