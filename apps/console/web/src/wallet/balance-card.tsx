import { type GrantList, type Nereid, type Wallet, ZoneSealedError } from '@nereid/sdk';
import type { ComponentChildren } from 'preact';
import { ActionButton, Card, ErrorNotice, Notice } from '../components/basic.js';
import { describeError, formatMoney } from '../format.js';
import { useAction, usePoll } from '../hooks.js';
import { requestDeposit } from '../model/api.js';
import { replaceAccount, type Role } from './accounts.js';
import { describeLimits, sumHolds } from './grants.js';
import { describeWalletError } from './messages.js';
import { READ_OPTIONS } from './use-account.js';

interface Props {
  readonly client: Nereid;
  readonly role: Role;
  readonly wallet: Wallet;
  readonly grants?: GrantList;
  readonly children?: ComponentChildren;
}

/** An account's verified balance. The shopper's has the faucet. */
export function BalanceCard({ client, role, wallet, grants, children }: Props) {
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
  const { currency } = client.genesis;
  const policy = grants?.policy?.terms;
  const isSealed = reading?.error instanceof ZoneSealedError;
  return (
    <Card title={role === 'shop' ? 'The shop' : 'Your wallet'} aside={`Zone ${wallet.zone}`}>
      <div class="row spread">
        <output class="amount" aria-label="Balance">
          {formatMoney(reading?.balance ?? wallet.getStoredBalance(), currency)}
        </output>
        {role === 'shopper' && !isSealed && (
          <ActionButton action={faucet} isPrimary={reading?.balance === 0n}>
            {faucet.isRunning ? 'Waiting for a ledger block…' : 'Get test money'}
          </ActionButton>
        )}
      </div>
      {sumHolds(grants) > 0n && (
        <p class="muted">
          {formatMoney(sumHolds(grants), currency)} of it is held, and cannot be spent otherwise.
        </p>
      )}
      <code>{wallet.address}</code>
      {policy?.frozen && (
        <Notice tone="warning" title="The operator has frozen this wallet.">
          It can still be paid, and exit.
        </Notice>
      )}
      {policy?.limits && (
        <Notice tone="neutral" title="The operator limits this wallet's payments to">
          {describeLimits(policy.limits, currency)}.
        </Notice>
      )}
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
