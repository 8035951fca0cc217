// The language of the scenarios. One owner has a key, 100.00 on it, and any number of devices, and pays one shop.
import type { Fault, FaultRule } from './fault-proxy.js';

export const INITIAL_BALANCE = 10_000;
/** Every payment has this amount, unless its step names another. */
export const PRICE = 100;

export interface StepFault {
  readonly fault: Fault;
  readonly at: FaultRule['at'];
  /** What happens once the fault has hit; the network is then silent until the call has ended. */
  readonly then?: 'abort' | 'kill';
}

/** A status, `STATUS:REASON`, `final:duplicate`, `killed`, or `error:` and a part of its message. Any one matches. */
export type Expectation = readonly string[];

export type ClusterEvent = 'rotate-key' | 'lose-zone';

/** `on` names a device, which starts with only the key at its first step. The default is `phone`. */
export type Step = { readonly on?: string } & (
  | {
      readonly do: 'pay';
      readonly reference: string;
      readonly amount?: number;
      readonly expect?: Expectation;
      readonly inject?: StepFault;
    }
  | { readonly do: 'pay-invoice'; readonly reference: string; readonly expect?: Expectation }
  | { readonly do: 'get-payment'; readonly reference: string; readonly expect?: Expectation }
  /** Repeats `get-payment` while it is `unknown`. */
  | { readonly do: 'resolve-payment'; readonly reference: string; readonly expect: Expectation }
  | { readonly do: 'list-unresolved'; readonly references: readonly string[] }
  /** Compares the balance with the zone's chains. */
  | { readonly do: 'get-balance' }
  | { readonly do: 'get-stored-balance'; readonly balance: number }
  /** Deposits from the treasury, or from the owner's ledger account. */
  | {
      readonly do: 'deposit';
      readonly reference: string;
      readonly amount: number;
      readonly from?: 'account';
      readonly expect?: Expectation;
      readonly inject?: StepFault;
    }
  /** The shop pays the owner, and the device streams the credit. */
  | { readonly do: 'receive'; readonly amount: number; readonly inject?: StepFault }
  /** Exits, and waits until the ledger has paid `payout`, by default the balance of the chains. */
  | { readonly do: 'exit'; readonly payout?: number }
  | { readonly do: 'create-invoice'; readonly reference: string; readonly expiresInMillis: number }
  /** The device creates an invoice, whose expiry must follow the network's clock. */
  | { readonly do: 'check-invoice-expiry' }
  | { readonly do: 'wait-for-expiry'; readonly reference: string }
  | { readonly do: 'set-online'; readonly isOnline: boolean }
  | { readonly do: 'set-disk-full'; readonly isFull: boolean }
  /** Kills the device's process. Its next step starts it again. */
  | { readonly do: 'kill'; readonly clockOffsetMillis?: number }
  | { readonly do: 'back-up' | 'restore-backup' | 'release-requests' }
  /** The device's wallet is in this zone from its first step. */
  | { readonly do: 'choose-zone'; readonly zone: number }
  /** The references that the owner's chains hold, in order. */
  | { readonly do: 'check-paid'; readonly references: readonly string[] }
  /** The group's event happens once, when every scenario that runs at the same time has reached it. */
  | { readonly do: 'wait-for-event' }
  | { readonly do: 'wait-for-seal' }
);

export interface Scenario {
  readonly name: string;
  /** Defaults: the owner is in zone 0, and the shop in zone 1. */
  readonly ownerZone?: number;
  readonly shopZone?: number;
  readonly steps: readonly Step[];
}
