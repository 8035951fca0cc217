import { HttpError } from './merchant-api.js';

const DAY_SECONDS = 86_400;
/** Amounts are in minor units. */
const CLUB = { amount: 900, period_seconds: 30 * DAY_SECONDS };
const RENTAL = { amount: 4000, valid_for_seconds: 7 * DAY_SECONDS };
const RENTAL_CHARGES = new Map([
  ['day', 1250],
  ['breakage', 650],
]);

/** The tea club's subscriptions, and the holds for a rented tea set. The merchant server stores both. */
export class ShopGrants {
  /** @param {import('./merchant-api.js').MerchantApi} merchant */
  constructor(merchant) {
    this.merchant = merchant;
  }

  /**
   * Returns what the shopper's wallet must approve. The page adds a random label, which becomes the id.
   * @param {string} recipient The shop's address.
   */
  listOffers(recipient) {
    return {
      subscriptions: { kind: 'mandate', recipient, ...CLUB, lifetime_seconds: 365 * DAY_SECONDS },
      // The hold must still last `valid_for_seconds` when the shopper has returned.
      holds: {
        kind: 'hold',
        recipient,
        amount: RENTAL.amount,
        lifetime_seconds: RENTAL.valid_for_seconds + 3600,
      },
      rentalCharges: Object.fromEntries(RENTAL_CHARGES),
    };
  }

  /**
   * The merchant server verifies the mandate against the shop's terms, and then charges it in each period.
   * @param {any} mandate
   */
  async createSubscription(mandate) {
    return describeGrant(
      await this.merchant.post('/v1/subscriptions', { mandate, ...CLUB }, readLabel(mandate)),
    );
  }

  /** @param {any} hold */
  async createHold(hold) {
    return describeGrant(await this.merchant.post('/v1/holds', { hold, ...RENTAL }, readLabel(hold)));
  }

  /**
   * @param {string} collection `subscriptions` or `holds`.
   * @param {string} id
   */
  async getGrant(collection, id) {
    return describeGrant(await this.merchant.get(`/v1/${collection}/${checkId('id', id)}`));
  }

  /** @param {string} id */
  async cancelSubscription(id) {
    return describeGrant(await this.merchant.post(`/v1/subscriptions/${checkId('id', id)}/cancel`, {}));
  }

  /**
   * A repeat with the same `key` captures once.
   * @param {string} id
   * @param {{ charge?: any, key?: unknown }} body
   */
  captureHold(id, { charge, key }) {
    const amount = RENTAL_CHARGES.get(charge);
    if (!amount) throw new HttpError(400, `charge: expected day or breakage, got ${JSON.stringify(charge)}`);
    return this.merchant.post(`/v1/holds/${checkId('id', id)}/captures`, { amount }, checkId('key', key));
  }

  /** @param {string} id */
  voidHold(id) {
    return this.merchant.post(`/v1/holds/${checkId('id', id)}/void`, {});
  }
}

/**
 * Returns what the shopper may see. With an unpaid charge's reference, a payer could pay less under it first.
 * @param {{ charges: object[] }} grant
 */
const describeGrant = (grant) => ({
  ...grant,
  charges: grant.charges.map((charge) => ({ ...charge, reference: undefined })),
});

/** @param {any} evidence */
const readLabel = (evidence) => checkId('grants.grant.terms.label', evidence?.grants?.grant?.terms?.label);

/**
 * An id comes from the shopper, and becomes part of a URL or a header.
 * @param {string} field
 * @param {unknown} id
 */
function checkId(field, id) {
  if (typeof id === 'string' && /^[\w-]{1,64}$/.test(id)) return id;
  throw new HttpError(
    400,
    `${field}: expected 1 to 64 letters, digits or hyphens, got ${JSON.stringify(id)}`,
  );
}
