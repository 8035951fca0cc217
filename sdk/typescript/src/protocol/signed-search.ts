// A zone's answer to a search of a state chain (docs/protocol.md).
import { address } from '../encoding/address.js';
import { list, optional, struct, type ValueOf } from '../encoding/codec.js';
import { hash, signature, u32, u64 } from '../encoding/primitives.js';
import { referenceText, StateRecord } from './channel-types.js';

export const SearchQuery = struct({
  channel: address,
  from: u64,
  limit: u32,
  reference: optional(referenceText),
  recipient: optional(address),
  refundsOf: optional(hash),
  nonce: hash,
});
export type SearchQuery = ValueOf<typeof SearchQuery>;

/** The message that the zone signs. `matches` has the id of each record's transfer. */
export const SearchTerms = struct({
  networkId: hash,
  query: SearchQuery,
  matches: list(hash),
  headSequence: u64,
});

/** `proof` is absent if the watchtowers have found a payment while the zone was silent. */
export const SignedSearch = struct({
  records: list(StateRecord),
  headSequence: u64,
  proof: optional(struct({ generation: u32, signature })),
});
export type SignedSearch = ValueOf<typeof SignedSearch>;
