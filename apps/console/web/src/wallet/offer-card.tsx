import { GrantEvidence, type Json, type Nereid } from '@nereid/sdk';
import { ActionButton, Card, Details, ErrorNotice, Notice } from '../components/basic.js';
import { downloadJson } from '../download.js';
import { describeError, formatDateTime, formatMoney } from '../format.js';
import { useAction, useStoredText } from '../hooks.js';
import { formatReturnUrl, type Offer, parseOffer } from '../model/offer.js';
import { type Account, getStorageKey } from './accounts.js';
import { describePeriod } from './grants.js';
import { describeWalletError } from './messages.js';
import { useSigner } from './signer-field.js';

interface Props {
  readonly client: Nereid;
  readonly account: Account;
  readonly query: URLSearchParams;
}

/** Asks the shopper to approve the mandate or the hold that a shop's link describes. */
export function OfferCard(props: Props) {
  let offer: Offer;
  try {
    offer = parseOffer(props.query);
  } catch (error) {
    return <ErrorNotice error={`The shop's link is not valid. ${describeError(error)}`} />;
  }
  return <Approval {...props} offer={offer} />;
}

function Approval({ client, account, query, offer }: Props & { offer: Offer }) {
  const { currency } = client.genesis;
  const signer = useSigner(account.devices);
  // Once a hold has ended, a second approval of its link would reserve the money again.
  const [evidenceText, setEvidenceText] = useStoredText(
    getStorageKey(client, `${account.tracker.wallet.address}:offer:${query.toString()}`),
  );
  const approval = useAction(
    async () => {
      const wallet = await account.devices.openWallet(signer.device);
      const grant = await (offer.kind === 'hold'
        ? wallet.placeHold(offer.params)
        : wallet.createMandate(offer.params));
      setEvidenceText(JSON.stringify(GrantEvidence.toJson(grant)));
    },
    describeWalletError,
    signer.device,
  );
  const evidence = evidenceText === '' ? undefined : (JSON.parse(evidenceText) as Json);
  const { params, returnUrl } = offer;
  const expiresAt = evidence
    ? Number(GrantEvidence.fromJson(evidence).grants.grant.terms.expiresAt)
    : Date.now() + params.expiresInMillis;
  return (
    <Card
      title={offer.kind === 'hold' ? 'A shop asks for a hold' : 'A shop asks for a subscription'}
      aside="Check the payee: any site can ask"
    >
      <Details
        entries={{
          For: params.label,
          Payee: <code>{params.recipient}</code>,
          ...(offer.kind === 'hold'
            ? { Reserves: `${formatMoney(offer.params.amount, currency)}, which only the payee can release` }
            : {
                'May charge': `${formatMoney(offer.params.periodLimit, currency)} ${describePeriod(offer.params.periodMillis)}`,
              }),
          Until: formatDateTime(expiresAt),
        }}
      />
      {evidence ? (
        <Notice tone="good" title="Approved.">
          {returnUrl ? (
            <a href={formatReturnUrl(returnUrl, evidence)}>Return to {returnUrl.host}</a>
          ) : (
            <button onClick={() => downloadJson('grant.json', evidence)}>Download the shop's copy</button>
          )}
        </Notice>
      ) : (
        <form onSubmit={(event) => event.preventDefault()}>
          {signer.field}
          <ActionButton action={approval} isPrimary>
            Approve
          </ActionButton>
        </form>
      )}
      <ErrorNotice error={approval.error} />
    </Card>
  );
}
