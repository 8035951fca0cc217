import { encodeHex } from '../encoding/bytes.js';
import { checkField, encode, list, struct } from '../encoding/codec.js';
import { requireEqual } from '../errors.js';
import { Countersignature, referenceText, Transfer } from '../protocol/channel-types.js';
import { computeTransferId } from '../protocol/hashes.js';
import type { LedgerHead } from '../protocol/ledger-types.js';
import type { ChannelEndpoint } from './channel-endpoint.js';
import type { Credit } from './entries.js';
import { hasErrorCode } from './http.js';

const Matches = struct({ transfers: list(struct({ terms: Transfer })) });

const getHeight = (head: LedgerHead): bigint => head.signedHeader.header.height;

const hasSeal = (head: LedgerHead, ledgerHeight = getHeight(head)): boolean =>
  head.summary.zones.some(({ sealedAt }) => sealedAt > 0n && sealedAt <= ledgerHeight);

/** Returns the deposit `credit` with the sender and the reference of the transfer that it delivers. */
export function addTerms(credit: Credit, terms: Transfer): Credit {
  requireEqual("the delivered transfer's id", computeTransferId(terms), credit.id);
  const { sender, reference, split } = terms;
  return { ...credit, sender, reference, ...(split && { split }) };
}

/**
 * Reads from the ledger the terms of the payments that it delivers after a seal. A zone credits such a
 * payment as a deposit with the transfer's id. Until a zone is sealed, no call needs the ledger.
 */
export class DeliveryReader {
  constructor(private readonly endpoint: ChannelEndpoint) {}

  /** Returns the terms of the transfer that the deposit `credit` delivers, if it is no plain deposit. */
  async findTerms({ id, stateHash, record }: Credit, signal: AbortSignal): Promise<Transfer | undefined> {
    const { inclusion } = record.credit;
    const { ledgerHeight } = inclusion.block.header;
    let head = this.endpoint.network.getKnownHead();
    if (!head || getHeight(head) < ledgerHeight) head = await this.#fetchHead(signal);
    if (getHeight(head) >= ledgerHeight && !hasSeal(head, ledgerHeight)) return undefined;
    // The ledger knows no revocations, so a delegate shows that the zone has given it the credit.
    const proof = this.endpoint.access.delegation
      ? `&credit=${encodeHex(encode(Countersignature, { creditStateHash: stateHash, inclusion }))}`
      : '';
    return (await this.#fetchTransfers(`id=${id}${proof}`, signal))[0];
  }

  /** Returns the transfers with `reference` that the ledger may have delivered. It needs the owner's key. */
  async findCandidates(reference: string, signal: AbortSignal): Promise<Transfer[]> {
    const head = this.endpoint.network.getKnownHead();
    if (!(head && hasSeal(head)) && !hasSeal(await this.#fetchHead(signal))) return [];
    const query = `reference=${encodeURIComponent(checkField('reference', referenceText, reference))}`;
    return (await this.#fetchTransfers(query, signal)).filter((terms) => terms.reference === reference);
  }

  #fetchHead(signal: AbortSignal): Promise<LedgerHead> {
    return this.endpoint.network.fetchHead({ signal }, this.endpoint.nodes);
  }

  async #fetchTransfers(query: string, signal: AbortSignal): Promise<Transfer[]> {
    const path = `/v1/incoming-transfers/${this.endpoint.address}?${query}`;
    try {
      return (await this.endpoint.readLedger(Matches, path, signal)).transfers.map(({ terms }) => terms);
    } catch (error) {
      // A ledger of an earlier release lacks the route, and holds no terms.
      if (hasErrorCode(error, 'not_found')) return [];
      throw error;
    }
  }
}
