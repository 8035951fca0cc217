// Grants and policies, as docs/formats.txt lists them. Times are milliseconds since the Unix epoch.
import { address } from '../encoding/address.js';
import { enumeration, list, optional, struct, type ValueOf } from '../encoding/codec.js';
import {
  bool,
  createStringCodec,
  hash,
  positiveU64,
  publicKey,
  signature,
  u64,
} from '../encoding/primitives.js';

export const labelText = createStringCodec(64);

/** In minor units. A `periodMillis` of 0 means a single period that never ends. */
export const Limits = struct({ paymentLimit: positiveU64, periodLimit: positiveU64, periodMillis: u64 });
export type Limits = ValueOf<typeof Limits>;

export const GrantTerms = struct({
  networkId: hash,
  channel: address,
  number: positiveU64,
  kind: enumeration(['device', 'mandate', 'hold']),
  grantee: publicKey,
  recipient: optional(address),
  deviceId: optional(hash),
  deadline: u64,
  startsAt: u64,
  expiresAt: u64,
  limits: Limits,
  label: labelText,
});
export type GrantTerms = ValueOf<typeof GrantTerms>;

/** A permission for another key to sign a channel's transfers. */
export const Grant = struct({ terms: GrantTerms, signature });
export type Grant = ValueOf<typeof Grant>;

/** A grant, with that of the device that signed it, if any. */
export const GrantChain = struct({ grant: Grant, device: optional(Grant) });
export type GrantChain = ValueOf<typeof GrantChain>;

export const GrantRevocationTerms = struct({
  networkId: hash,
  channel: address,
  number: positiveU64,
  grantId: hash,
  signer: publicKey,
});
export const GrantRevocation = struct({ terms: GrantRevocationTerms, signature });

const Usage = struct({ periodStart: u64, spent: u64 });

export const ActiveGrant = struct({ id: hash, terms: GrantTerms, usage: Usage });
export type ActiveGrant = ValueOf<typeof ActiveGrant>;

export const PolicyTerms = struct({
  networkId: hash,
  channel: address,
  number: positiveU64,
  priorHash: hash,
  nonce: hash,
  signer: publicKey,
  frozen: bool,
  limits: optional(Limits),
});
export type PolicyTerms = ValueOf<typeof PolicyTerms>;

/** A compliance key's order, which replaces a channel's policy. */
export const PolicyOrder = struct({ terms: PolicyTerms, signature });

const ActivePolicy = struct({ terms: PolicyTerms, usage: Usage });
export type ActivePolicy = ValueOf<typeof ActivePolicy>;

export const PolicyView = struct({ policy: optional(ActivePolicy) });

/** A channel's grants and policy, each with the usage of its current period. No signature covers it. */
export const GrantList = struct({
  nextNumber: positiveU64,
  grants: list(ActiveGrant),
  policy: optional(ActivePolicy),
  zoneTime: u64,
});
export type GrantList = ValueOf<typeof GrantList>;
