import { useState } from 'preact/hooks';
import { ActionButton, Badge, Card, Details, ErrorNotice, Notice, TextField } from '../components/basic.js';
import { formatDateTime, formatMoney } from '../format.js';
import { useAction } from '../hooks.js';
import { searchPayments, type SupportReport } from '../model/api.js';
import { PHASES } from './exits.js';
import type { PageProps } from './props.js';

export function SupportPage({ network }: PageProps) {
  const [subject, setSubject] = useState('');
  const [reference, setReference] = useState('');
  const search = useAction(async () => ({ subject, report: await searchPayments(subject, reference) }));
  const formatAmount = (amount: string) => formatMoney(BigInt(amount), network.client.genesis.currency);
  return (
    <>
      <Card title="Find a payment" aside={<span class="muted">Each lookup is logged</span>}>
        <form onSubmit={(event) => event.preventDefault()}>
          <TextField label="Transfer id or address" value={subject} onChange={setSubject} />
          <TextField
            label="Reference (optional; with an address)"
            value={reference}
            onChange={setReference}
          />
          <ActionButton action={search} isPrimary isDisabled={subject.trim() === ''}>
            Find
          </ActionButton>
        </form>
        <ErrorNotice error={search.error} />
      </Card>
      {search.value && <Report {...search.value} formatAmount={formatAmount} />}
    </>
  );
}

function Report({
  subject,
  report,
  formatAmount,
}: {
  subject: string;
  report: SupportReport;
  formatAmount: (amount: string) => string;
}) {
  const [olderPages, setOlderPages] = useState<readonly SupportReport[]>([]);
  const pages = [report, ...olderPages];
  const { next_page: nextPage, has_more: hasMore } = pages.at(-1) ?? report;
  const paging = useAction(async () =>
    setOlderPages([...olderPages, await searchPayments(subject, '', nextPage)]),
  );
  const { refusal, channels } = report;
  const warnings = [...new Set(pages.flatMap((page) => page.warnings))];
  const payments = pages
    .flatMap((page) => page.payments)
    .sort((first, second) => Date.parse(second.time) - Date.parse(first.time));
  return (
    <>
      {warnings.map((warning) => (
        <Notice tone="warning" title="The result may be incomplete:">
          {warning}
        </Notice>
      ))}
      {refusal && (
        <Notice tone="warning" title="No money moved.">
          Zone {refusal.zone} refused the transfer with {refusal.reason} on{' '}
          {formatDateTime(new Date(refusal.time))}.
        </Notice>
      )}
      {payments.length === 0 && !refusal && (
        <Notice
          tone="neutral"
          title={
            warnings.length === 0
              ? 'No payment matches.'
              : 'The search cannot tell whether a payment matches.'
          }
        />
      )}
      {channels.map(({ address, balance, exit }) => (
        <Card title="Channel">
          <Details
            entries={{
              Address: <code>{address}</code>,
              Balance: balance === undefined ? 'Unknown' : formatAmount(balance),
              ...(exit && {
                Exit: <Badge tone={PHASES[exit.phase][0]}>{PHASES[exit.phase][1]}</Badge>,
                'Exit payout': `${formatAmount(exit.paid_total)} of ${formatAmount(exit.balance)}`,
              }),
            }}
          />
        </Card>
      ))}
      {payments.map(({ id, time, sender, recipient, amount, reference, status, finality_unknown }) => (
        <Card
          title={sender === undefined ? 'Deposit' : 'Payment'}
          aside={
            <Badge tone={['pending', 'unknown'].includes(status) ? 'warning' : 'good'}>
              {finality_unknown ? 'pending, or already final' : status}
            </Badge>
          }
        >
          <Details
            entries={{
              Amount: formatAmount(amount),
              Time: formatDateTime(new Date(time)),
              ...(reference !== '' && { Reference: reference }),
              From: sender === undefined ? 'The ledger' : <code>{sender}</code>,
              To: <code>{recipient}</code>,
              Id: <code>{id}</code>,
            }}
          />
        </Card>
      ))}
      {nextPage === undefined ? (
        hasMore && <p class="muted">There may be further payments.</p>
      ) : (
        <ActionButton action={paging}>Show older</ActionButton>
      )}
      <ErrorNotice error={paging.error} />
    </>
  );
}
