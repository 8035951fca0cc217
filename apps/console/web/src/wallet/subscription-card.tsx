import { useState } from 'preact/hooks';
import { ActionButton, Card, Details, ErrorNotice, TextField } from '../components/basic.js';
import { formatDateTime, formatMoney } from '../format.js';
import { useAction } from '../hooks.js';
import { DAY_MILLIS, describeLimits } from './grants.js';
import { sumAmounts } from './history.js';
import { describeWalletError, parsePositiveAmount } from './messages.js';
import { DrawNotice, GrantBadge, type GrantCardProps, useShopGrant } from './shop-grant.js';
import { useSigner } from './signer-field.js';

const PERIOD_DAYS = 30;

export function SubscriptionCard(props: GrantCardProps) {
  const { client, shopper, shop } = props;
  const { currency } = client.genesis;
  const [priceText, setPriceText] = useState('9.00');
  const signer = useSigner(shopper.devices);
  const subscription = useShopGrant(props, 'Coffee club');
  const { current } = subscription;
  const terms = current?.grant.grants.grant.terms;
  const creation = useAction(
    async () => {
      const periodLimit = parsePositiveAmount(client, priceText);
      const wallet = await shopper.devices.openWallet(signer.device);
      const params = { recipient: shop.address, periodLimit, periodMillis: PERIOD_DAYS * DAY_MILLIS };
      await subscription.accept(await wallet.createMandate({ ...params, label: subscription.nextLabel }));
    },
    describeWalletError,
    priceText,
  );
  const charge = useAction(async () => {
    if (!current || !terms) return undefined;
    const periodIndex = (current.status.periodStart - terms.startsAt) / terms.limits.periodMillis;
    const reference = await current.deriveReference(periodIndex);
    const result = await shop.payee.charge({
      grant: current.grant,
      amount: terms.limits.periodLimit,
      reference,
    });
    return { result, grantId: current.status.id };
  }, describeWalletError);
  const isActive = current?.status.state === 'active';
  return (
    <Card title="Subscription" aside={<GrantBadge grant={subscription} />}>
      {current && terms ? (
        <Details
          entries={{
            Plan: terms.label,
            Price: describeLimits(terms.limits, currency),
            'Charged so far': formatMoney(sumAmounts(current.draws), currency),
            ...(isActive && {
              'Next period': formatDateTime(Number(current.status.periodStart + terms.limits.periodMillis)),
            }),
          }}
        />
      ) : (
        <p class="muted">
          The shopper signs once. The shop then charges once a period, until the Wallet page ends it.
        </p>
      )}
      {isActive && (
        <ActionButton action={charge} isPrimary>
          Charge this period
        </ActionButton>
      )}
      {charge.value?.grantId === current?.status.id && (
        <DrawNotice result={charge.value?.result} currency={currency} />
      )}
      {!isActive && !subscription.isLoading && (
        <form onSubmit={(event) => event.preventDefault()}>
          <TextField
            label={`Price every ${PERIOD_DAYS} days, ${currency.code}`}
            value={priceText}
            onChange={setPriceText}
          />
          {signer.field}
          <ActionButton action={creation}>Subscribe with your wallet</ActionButton>
        </form>
      )}
      <ErrorNotice error={creation.error ?? charge.error} />
    </Card>
  );
}
