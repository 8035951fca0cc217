// A shop's link to the Wallet page, which asks for a mandate or a hold (docs/console.md).
import { type HoldParams, InputError, type Json, type MandateParams, parseAddress } from '@nereid/sdk';

export type Offer = { readonly returnUrl?: URL } & (
  | { readonly kind: 'mandate'; readonly params: Required<Omit<MandateParams, 'grantee' | 'paymentLimit'>> }
  | { readonly kind: 'hold'; readonly params: HoldParams }
);

/** Any site can write such a link, so the page shows every term before the shopper approves. */
export function parseOffer(query: URLSearchParams): Offer {
  const readText = (name: string, pattern: RegExp, expected: string) => {
    const text = query.get(name) ?? '';
    if (!pattern.test(text))
      throw new InputError(`expected ${expected}, got ${JSON.stringify(text.slice(0, 100))}`, name);
    return text;
  };
  const readMillis = (name: string) =>
    1000 * Number(readText(name, /^[1-9]\d{0,8}$/, 'a positive number of seconds'));
  const kind = readText('kind', /^(mandate|hold)$/, 'mandate or hold');
  const amount = BigInt(readText('amount', /^[1-9]\d{0,17}$/, 'a positive number of minor units'));
  const common = {
    recipient: parseAddress(query.get('recipient') ?? '').address,
    label: readText('label', /^.{1,64}$/u, '1 to 64 characters'),
    expiresInMillis: readMillis('lifetime_seconds'),
  };
  const returnUrl = query.has('return_url')
    ? new URL(readText('return_url', /^https?:\/\//, 'an HTTP URL'))
    : undefined;
  return kind === 'hold'
    ? { kind, returnUrl, params: { ...common, amount } }
    : {
        kind: 'mandate',
        returnUrl,
        params: { ...common, periodLimit: amount, periodMillis: readMillis('period_seconds') },
      };
}

/** Adds the grant's evidence to the fragment, which a browser sends to no server. */
export function formatReturnUrl(returnUrl: URL, evidence: Json): string {
  const url = new URL(returnUrl);
  const fragment = new URLSearchParams(url.hash.slice(1));
  fragment.set('grant', JSON.stringify(evidence));
  url.hash = fragment.toString();
  return url.href;
}
