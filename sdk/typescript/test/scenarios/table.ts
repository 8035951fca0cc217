// The scenarios that both SDKs must pass. The checks of payment-history.ts apply to every step as well.
import { FAULTS } from './fault-proxy.js';
import {
  type ClusterEvent,
  INITIAL_BALANCE,
  PRICE,
  type Scenario,
  type Step,
  type StepFault,
} from './steps.js';

export const LOST_ZONE = 2;
const HOUR_MILLIS = 3_600_000;

const pay = (reference: string, ...expect: string[]) => ({ do: 'pay', reference, expect }) as const;
const payInvoice = (reference: string, ...expect: string[]) =>
  ({ do: 'pay-invoice', reference, expect }) as const;
const getPayment = (reference: string, ...expect: string[]) =>
  ({ do: 'get-payment', reference, expect }) as const;
const checkPaid = (...references: string[]): Step => ({ do: 'check-paid', references });
const listUnresolved = (...references: string[]): Step => ({ do: 'list-unresolved', references });
const runOn = (on: string, ...steps: Step[]): Step[] => steps.map((step) => ({ ...step, on }));
const interruptSubmission = (fault: StepFault['fault'], then: 'abort' | 'kill'): Step => ({
  ...pay('a', then === 'kill' ? 'killed' : 'unknown'),
  inject: { fault, at: 'submission', then },
});
const GO_OFFLINE: Step = { do: 'set-online', isOnline: false };
const GO_ONLINE: Step = { do: 'set-online', isOnline: true };
const GET_BALANCE: Step = { do: 'get-balance' };
const KILL: Step = { do: 'kill' };
const RELEASE_REQUESTS: Step = { do: 'release-requests' };

/** These leave the cluster as it is. */
export const DEVICE_SCENARIOS: readonly Scenario[] = [
  {
    name: 'a transfer that never arrives is not found once it has expired',
    steps: [
      interruptSubmission('delay-request', 'abort'),
      KILL,
      getPayment('a', 'unknown', 'not_found'),
      { do: 'resolve-payment', reference: 'a', expect: ['not_found'] },
      listUnresolved(),
      RELEASE_REQUESTS,
      checkPaid(),
    ],
  },
  {
    name: 'offline, nothing is sent, then or with a later payment',
    steps: [
      GET_BALANCE,
      GO_OFFLINE,
      KILL,
      pay('a', 'not_sent'),
      getPayment('a', 'unknown'),
      listUnresolved(),
      GO_ONLINE,
      getPayment('a', 'not_found'),
      pay('b', 'final'),
      checkPaid('b'),
    ],
  },
  {
    name: 'a payment that is aborted during its read is never sent',
    steps: [
      { ...pay('a', 'not_sent'), inject: { fault: 'lose-response', at: 'read', then: 'abort' } },
      pay('b', 'final'),
      checkPaid('b'),
    ],
  },
  {
    name: 'a payment that failed on a full disk is never sent',
    steps: [
      pay('first', 'final'),
      { do: 'set-disk-full', isFull: true },
      pay('a', 'not_sent', 'error:'),
      { do: 'set-disk-full', isFull: false },
      pay('b', 'final', 'error:'),
      KILL,
      pay('b', 'final'),
      getPayment('a', 'not_found'),
      checkPaid('first', 'b'),
    ],
  },
  ...(['abort', 'kill'] as const).flatMap((then): Scenario[] => [
    {
      name: `after ${then} before delivery, the next payment takes the sequence`,
      steps: [
        interruptSubmission('delay-request', then),
        listUnresolved('a'),
        pay('b', 'final'),
        getPayment('a', 'not_found'),
        listUnresolved(),
        RELEASE_REQUESTS,
        checkPaid('b'),
      ],
    },
    {
      name: `after ${then} before delivery, a repeat and the late transfer pay once`,
      steps: [
        interruptSubmission('delay-request', then),
        pay('a', 'final'),
        RELEASE_REQUESTS,
        checkPaid('a'),
      ],
    },
    {
      name: `after ${then} before the response, the payment is listed until it is final`,
      steps: [
        interruptSubmission('lose-response', then),
        GO_OFFLINE,
        KILL,
        listUnresolved('a'),
        pay('a', 'unknown'),
        GO_ONLINE,
        { do: 'resolve-payment', reference: 'a', expect: ['final'] },
        listUnresolved(),
        pay('a', 'final:duplicate'),
        GET_BALANCE,
      ],
    },
  ]),
  {
    name: 'a kill during the read, or after the receipt, loses nothing',
    steps: [
      { ...pay('a', 'killed'), inject: { fault: 'lose-response', at: 'read', then: 'kill' } },
      getPayment('a', 'not_found'),
      pay('a', 'final'),
      GO_OFFLINE,
      KILL,
      getPayment('a', 'final'),
      { do: 'get-stored-balance', balance: INITIAL_BALANCE - PRICE },
    ],
  },
  {
    name: 'lost, truncated, repeated and HTML answers decide nothing',
    steps: [
      ...FAULTS.flatMap((fault) =>
        (['read', 'submission'] as const).map((at): Step => ({
          ...pay(`${fault} at ${at}`, 'final', ...(fault === 'repeat-response' ? ['unknown'] : [])),
          inject: { fault, at },
        })),
      ),
      { do: 'deposit', reference: 'top-up', amount: 700, inject: { fault: 'html-response', at: 'claim' } },
      { do: 'receive', amount: 75, inject: { fault: 'html-response', at: 'stream' } },
      GET_BALANCE,
    ],
  },
  {
    name: 'an invoice that another device paid is final, also after its expiry',
    steps: [
      ...runOn('tablet', pay('first', 'final')),
      GET_BALANCE,
      { do: 'create-invoice', reference: 'a', expiresInMillis: 10_000 },
      payInvoice('a', 'final'),
      { do: 'create-invoice', reference: 'b', expiresInMillis: 1 },
      { do: 'wait-for-expiry', reference: 'a' },
      ...runOn('tablet', payInvoice('a', 'final:duplicate'), payInvoice('b', 'abandoned:invoice_expired')),
      checkPaid('first', 'a'),
    ],
  },
  {
    name: 'a payment that emptied the wallet is final on the other device',
    steps: [
      ...runOn('tablet', GET_BALANCE),
      { ...pay('a', 'final'), amount: INITIAL_BALANCE },
      ...runOn(
        'tablet',
        { ...pay('a', 'final:duplicate'), amount: INITIAL_BALANCE },
        pay('b', 'abandoned:insufficient_funds'),
      ),
    ],
  },
  {
    name: 'an old backup neither pays again nor calls a payment unpaid',
    steps: [
      pay('first', 'final'),
      { do: 'back-up' },
      pay('a', 'final'),
      { do: 'restore-backup' },
      GO_OFFLINE,
      getPayment('a', 'unknown'),
      pay('a', 'not_sent'),
      GO_ONLINE,
      pay('a', 'final:duplicate'),
      { ...pay('a', 'error:'), amount: PRICE + 1 },
      GET_BALANCE,
    ],
  },
  {
    name: 'a copy of a store calls no payment abandoned while a transfer of the original is valid',
    steps: [
      pay('first', 'final'),
      { do: 'back-up' },
      getPayment('a', 'not_found'),
      interruptSubmission('delay-request', 'kill'),
      { do: 'restore-backup' },
      getPayment('a', 'unknown'),
      RELEASE_REQUESTS,
      { do: 'resolve-payment', reference: 'a', expect: ['final', 'not_found'] },
    ],
  },
  {
    name: 'every spelling of a reference is one payment',
    steps: [
      pay('Miete Ma\u0308rz ', 'final'),
      ...runOn('tablet', pay('\u00a0Miete M\u00e4rz', 'final:duplicate'), pay('miete m\u00e4rz', 'final')),
      checkPaid('Miete M\u00e4rz', 'miete m\u00e4rz'),
    ],
  },
  ...[-26 * HOUR_MILLIS, HOUR_MILLIS].map((clockOffsetMillis): Scenario => ({
    name: `a clock that is off by ${clockOffsetMillis / HOUR_MILLIS} h is corrected`,
    steps: [
      { do: 'kill', clockOffsetMillis },
      { do: 'create-invoice', reference: 'a', expiresInMillis: 600_000 },
      payInvoice('a', 'final'),
      { do: 'receive', amount: 75 },
      GET_BALANCE,
    ],
  })),
  ...[-180_000, 180_000].map((clockOffsetMillis): Scenario => ({
    name: `a till whose clock is off by ${clockOffsetMillis / 1000} s dates its invoice correctly`,
    steps: [{ do: 'kill', clockOffsetMillis }, GET_BALANCE, { do: 'check-invoice-expiry' }],
  })),
  {
    name: 'a streamed credit is in the store',
    steps: [
      { do: 'receive', amount: 7500 },
      GO_OFFLINE,
      KILL,
      { do: 'get-stored-balance', balance: INITIAL_BALANCE + 7500 },
    ],
  },
  {
    name: 'after an exit and a move, deposits and invoices are not repeated',
    steps: [
      { do: 'deposit', reference: 'top-up', amount: 700 },
      { do: 'create-invoice', reference: 'a', expiresInMillis: 600_000 },
      payInvoice('a', 'final'),
      { do: 'exit', payout: INITIAL_BALANCE + 700 - PRICE },
      GET_BALANCE,
      { do: 'get-stored-balance', balance: 0 },
      pay('b', 'abandoned:channel_exiting'),
      { do: 'deposit', reference: 'too-late', amount: 700, expect: ['error:'] },
      ...runOn(
        'new-phone',
        { do: 'choose-zone', zone: 1 },
        { do: 'deposit', reference: 'payout', amount: 5000, from: 'account' },
        { do: 'deposit', reference: 'top-up', amount: 700 },
        KILL,
        payInvoice('a', 'final:duplicate'),
        pay('b', 'final'),
        GET_BALANCE,
        { do: 'get-stored-balance', balance: 5000 - PRICE },
      ),
      ...runOn('new-tablet', { do: 'choose-zone', zone: 1 }, payInvoice('a', 'final:duplicate')),
      getPayment('b', 'final'),
      pay('b', 'final:duplicate'),
      checkPaid('a', 'b'),
    ],
  },
];

/** Each group shares one event that changes the cluster. They run in this order. */
export const CLUSTER_SCENARIOS: readonly (readonly [ClusterEvent, readonly Scenario[]])[] = [
  [
    'rotate-key',
    [
      {
        name: 'open and restarted wallets follow a rotated key',
        steps: [
          pay('a', 'final'),
          { do: 'wait-for-event' },
          pay('b', 'final'),
          KILL,
          GET_BALANCE,
          ...runOn('tablet', pay('a', 'final:duplicate'), pay('c', 'final')),
        ],
      },
    ],
  ],
  [
    'lose-zone',
    [
      {
        name: 'the owner loses the zone, exits, deposits in another zone and pays again',
        ownerZone: LOST_ZONE,
        steps: [
          ...runOn('tablet', GET_BALANCE),
          pay('a', 'final'),
          { do: 'receive', amount: 7500 },
          { do: 'wait-for-event' },
          { do: 'exit', payout: INITIAL_BALANCE + 7500 - PRICE },
          { do: 'get-stored-balance', balance: 0 },
          pay('b', 'error:sealed'),
          ...runOn('tablet', getPayment('a', 'final'), pay('a', 'final:duplicate')),
          ...runOn(
            'new-phone',
            { do: 'choose-zone', zone: 0 },
            { do: 'deposit', reference: 'payout', amount: INITIAL_BALANCE + 7500 - PRICE, from: 'account' },
            pay('a', 'final:duplicate'),
            pay('b', 'final'),
            GET_BALANCE,
          ),
          getPayment('b', 'final'),
          getPayment('c', 'not_found'),
          checkPaid('a', 'b'),
        ],
      },
      {
        name: 'a payment to a sealed zone says that it is sealed',
        shopZone: LOST_ZONE,
        steps: [
          pay('a', 'final'),
          { do: 'wait-for-event' },
          { do: 'wait-for-seal' },
          pay('b', 'abandoned:recipient_zone_sealed'),
          GET_BALANCE,
        ],
      },
    ],
  ],
];
