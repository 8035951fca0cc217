import { useState } from 'preact/hooks';
import { ActionButton, Card, Details, ErrorNotice, TextField } from '../components/basic.js';
import { formatDateTime, formatMoney } from '../format.js';
import { useAction } from '../hooks.js';
import { sumAmounts } from './history.js';
import { describeWalletError, parsePositiveAmount } from './messages.js';
import { DrawNotice, GrantBadge, type GrantCardProps, useShopGrant } from './shop-grant.js';
import { useSigner } from './signer-field.js';

const LIFETIME_MILLIS = 3_600_000;

export function HoldCard(props: GrantCardProps) {
  const { client, shopper, shop } = props;
  const { currency } = client.genesis;
  const [totalText, setTotalText] = useState('40.00');
  const [captureText, setCaptureText] = useState('');
  const signer = useSigner(shopper.devices);
  const hold = useShopGrant(props, 'Bar tab');
  const { current } = hold;
  const terms = current?.grant.grants.grant.terms;
  const creation = useAction(
    async () => {
      const amount = parsePositiveAmount(client, totalText);
      const wallet = await shopper.devices.openWallet(signer.device);
      const params = { recipient: shop.address, amount, expiresInMillis: LIFETIME_MILLIS };
      await hold.accept(await wallet.placeHold({ ...params, label: hold.nextLabel }));
    },
    describeWalletError,
    totalText,
  );
  const capture = useAction(
    async () => {
      if (!current) return undefined;
      // The reference names the remainder that the shop saw, so that a repeat from that view captures once.
      const reference = await current.deriveReference(current.status.remainder);
      const amount = parsePositiveAmount(client, captureText);
      const result = await shop.payee.capture({ grant: current.grant, amount, reference });
      if ('debit' in result) {
        setCaptureText('');
        hold.refresh();
      }
      return { result, grantId: current.status.id };
    },
    describeWalletError,
    captureText,
  );
  const release = useAction(async () => {
    if (current) await shop.payee.voidHold(current.grant);
    hold.refresh();
  }, describeWalletError);
  const isActive = current?.status.state === 'active';
  return (
    <Card title="Hold" aside={<GrantBadge grant={hold} />}>
      {current && terms ? (
        <Details
          entries={{
            For: terms.label,
            Authorized: formatMoney(terms.limits.periodLimit, currency),
            Captured: formatMoney(sumAmounts(current.draws), currency),
            'Still held': formatMoney(current.status.remainder, currency),
            ...(isActive && { Expires: formatDateTime(Number(terms.expiresAt)) }),
          }}
        />
      ) : (
        <p class="muted">
          The shopper reserves money for an hour. The shop captures parts of it, and voids the rest.
        </p>
      )}
      {isActive && (
        <form onSubmit={(event) => event.preventDefault()}>
          <TextField label={`To capture, ${currency.code}`} value={captureText} onChange={setCaptureText} />
          <div class="row">
            <ActionButton action={capture} isPrimary isDisabled={captureText.trim() === ''}>
              Capture
            </ActionButton>
            <ActionButton action={release}>Void the rest</ActionButton>
          </div>
        </form>
      )}
      {capture.value?.grantId === current?.status.id && (
        <DrawNotice result={capture.value?.result} currency={currency} />
      )}
      {!isActive && !hold.isLoading && (
        <form onSubmit={(event) => event.preventDefault()}>
          <TextField label={`To authorize, ${currency.code}`} value={totalText} onChange={setTotalText} />
          {signer.field}
          <ActionButton action={creation}>Authorize with your wallet</ActionButton>
        </form>
      )}
      <ErrorNotice error={creation.error ?? capture.error ?? release.error} />
    </Card>
  );
}
