// The storefront. It holds no key: the shopper's wallet pays and approves, and returns here.

/** @typedef {'orders' | 'subscriptions' | 'holds'} Collection */
/** @typedef {{ details: [string, string][], actions: HTMLElement[] }} View */

const POLL_INTERVAL_MILLIS = 1000;
const errorElement = /** @type {HTMLElement} */ (document.getElementById('error'));
const offlineElement = /** @type {HTMLElement} */ (document.getElementById('offline'));
const tokenField = /** @type {HTMLInputElement} */ (document.getElementById('token'));
/** @type {Map<Collection, string>} The JSON that each section shows. */
const renderedTexts = new Map();
/** @type {any} */
let catalog;

class ShopError extends Error {
  /**
   * @param {string} message
   * @param {number} status
   */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

/** @type {(error: unknown, ...statuses: number[]) => boolean} */
const hasStatus = (error, ...statuses) => error instanceof ShopError && statuses.includes(error.status);

/** @type {(path: string, body?: unknown) => Promise<any>} */
async function callShop(path, body) {
  const response = await fetch(path, {
    method: body === undefined ? 'GET' : 'POST',
    headers: { authorization: `Bearer ${tokenField.value}` },
    body: JSON.stringify(body),
  });
  const result = await response.json();
  if (!response.ok) throw new ShopError(result.error ?? result.reason, response.status);
  return result;
}

/** @param {unknown} error */
function showError(error) {
  errorElement.hidden = false;
  errorElement.textContent = error instanceof Error ? error.message : String(error);
}

/** @param {number | string} amount In minor units. */
function formatMoney(amount) {
  const { code, decimals } = catalog.currency;
  return `${(Number(amount) / 10 ** decimals).toFixed(decimals)} ${code}`;
}

/** @type {(tag: string, text: string, properties?: object) => HTMLElement} */
const createElement = (tag, text, properties) =>
  Object.assign(document.createElement(tag), { textContent: text }, properties);

/** @type {(text: string, run: () => Promise<unknown>) => HTMLElement} */
function createButton(text, run) {
  const button = createElement('button', text);
  button.onclick = async (event) => {
    if (button.ariaDisabled || event.detail > 1) return;
    button.ariaDisabled = 'true';
    errorElement.hidden = true;
    await run().then(refreshSections).catch(showError);
    button.ariaDisabled = null;
  };
  return button;
}

/** @type {(text: string, query: Record<string, string>) => HTMLElement} */
const createWalletLink = (text, query) =>
  catalog.walletUrl
    ? createElement('a', text, { href: new URL(`#wallet?${new URLSearchParams(query)}`, catalog.walletUrl) })
    : createElement('span', 'This shop was started without --wallet, so it links to no wallet.');

/** @type {(collection: Collection, body: unknown) => Promise<void>} */
async function createResource(collection, body) {
  localStorage.setItem(collection, (await callShop(`/${collection}`, body)).id);
}

/** @type {(text: string, collection: Collection, labelPrefix: string) => HTMLElement} */
function createOfferLink(text, collection, labelPrefix) {
  // The label stays until the shop has accepted its grant, so that a second approval adds no second one.
  const labelKey = `${collection}-label`;
  const label = localStorage.getItem(labelKey) ?? `${labelPrefix}-${crypto.randomUUID()}`;
  localStorage.setItem(labelKey, label);
  const returnUrl = `${location.origin}/#collection=${collection}`;
  return createWalletLink(text, { ...catalog.offers[collection], label, return_url: returnUrl });
}

/** @type {(charges: any[], formatName: (charge: any) => string) => View['details']} */
const describeCharges = (charges, formatName) =>
  charges.map((charge) => [
    formatName(charge),
    `${formatMoney(charge.amount)}, ${charge.status === 'final' ? 'paid' : (charge.reason ?? charge.status)}`,
  ]);

/** @type {Record<Collection, (resource: any) => View>} */
const VIEWS = {
  orders(order) {
    const actions = Object.keys(catalog.prices).map((item) =>
      createButton(`Buy a ${item}`, () => createResource('orders', { items: [item] })),
    );
    if (!order) return { details: [], actions };
    /** @type {View['details']} */
    const details = [['Order', order.items.join(', ')]];
    if (order.fee)
      details.push(
        ['To the shop', formatMoney(order.total - order.fee)],
        ['To the platform', formatMoney(order.fee)],
      );
    details.push(['Total', formatMoney(order.total)], ['Status', order.status]);
    if (order.status === 'unpaid' && !catalog.walletUrl) details.push(['Invoice', order.invoice]);
    if (order.grantId) details.push(['Paid by', `device ${order.grantId.slice(0, 8)}`]);
    if (order.status === 'unpaid')
      actions.unshift(createWalletLink('Pay with your wallet', { invoice: order.invoice }));
    return { details, actions };
  },

  subscriptions: (subscription) => ({
    details: subscription
      ? [
          ['Status', subscription.status],
          ...describeCharges(subscription.charges, ({ name }) => `Period ${Number(name) + 1}`),
        ]
      : [],
    actions: [
      subscription?.status === 'active'
        ? createButton('Cancel the subscription', () =>
            callShop(`/subscriptions/${subscription.id}/cancel`, {}),
          )
        : createOfferLink('Subscribe with your wallet', 'subscriptions', 'tea-club'),
    ],
  }),

  holds(hold) {
    /** @type {View['details']} */
    const details = hold
      ? [
          ['Status', hold.status],
          ['Authorized', formatMoney(hold.amount)],
          ['Captured', formatMoney(hold.captured_amount)],
          ...describeCharges(hold.charges, ({ name }) => `For ${name.split('-')[0]}`),
        ]
      : [];
    if (hold?.status !== 'active')
      return { details, actions: [createOfferLink('Authorize with your wallet', 'holds', 'tea-set')] };
    const actions = Object.entries(catalog.offers.rentalCharges).map(([charge, amount]) => {
      // The key names what this view shows, so that a repeat from it captures once.
      const body = { charge, key: `${charge}-${hold.charges.length}` };
      return createButton(`Capture ${formatMoney(amount)} for ${charge}`, () =>
        callShop(`/holds/${hold.id}/captures`, body),
      );
    });
    return {
      details,
      actions: [...actions, createButton('Void the rest', () => callShop(`/holds/${hold.id}/void`, {}))],
    };
  },
};

/** @param {Collection} collection */
async function refreshSection(collection) {
  const id = localStorage.getItem(collection);
  const resource =
    id &&
    (await callShop(`/${collection}/${id}`).catch((error) => {
      if (!hasStatus(error, 404)) throw error;
    }));
  // An unchanged section keeps its elements, and with them the keyboard's focus.
  const text = JSON.stringify([resource]);
  if (renderedTexts.get(collection) === text) return;
  renderedTexts.set(collection, text);
  const { details, actions } = VIEWS[collection](resource);
  const rows = details.flatMap(([term, value]) => [createElement('dt', term), createElement('dd', value)]);
  document.querySelector(`#${collection} dl`)?.replaceChildren(...rows);
  document.querySelector(`#${collection} .actions`)?.replaceChildren(...actions);
}

const refreshSections = () =>
  Promise.all(/** @type {Collection[]} */ (Object.keys(VIEWS)).map(refreshSection));

/** Passes on the grant that the wallet has put in the fragment. After a failure, a reload repeats that. */
async function acceptGrant() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const [collection, grant] = [fragment.get('collection'), fragment.get('grant')];
  if (!grant || (collection !== 'subscriptions' && collection !== 'holds')) return;
  await createResource(collection, JSON.parse(grant)).catch((error) => {
    // A rejected grant needs a new approval, and so a new label.
    if (!hasStatus(error, 400, 409)) throw error;
    showError(error);
  });
  localStorage.removeItem(`${collection}-label`);
  history.replaceState(null, '', '/');
}

function showOffers() {
  const { subscriptions, holds } = catalog.offers;
  const texts = {
    orders: `${Object.entries(catalog.prices)
      .map(([item, price]) => `A ${item} costs ${formatMoney(price)}.`)
      .join(' ')}`,
    subscriptions: `${formatMoney(subscriptions.amount)} every ${subscriptions.period_seconds / 86_400} days, until you cancel it here or in your wallet.`,
    holds: `We hold ${formatMoney(holds.amount)} for a week, charge what you use, and release the rest.`,
  };
  for (const [collection, text] of Object.entries(texts))
    document.querySelector(`#${collection} .offer`)?.append(text);
}

try {
  catalog = await callShop('/catalog');
  showOffers();
  await acceptGrant().catch(showError);
  for (;;) {
    offlineElement.hidden = await refreshSections().then(
      () => true,
      () => false,
    );
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
} catch (error) {
  showError(error);
}
