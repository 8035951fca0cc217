import { BoundedCache } from '../bounded-cache.js';
import { type Address, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import type { Bytes } from '../encoding/bytes.js';
import { encode } from '../encoding/codec.js';
import type { Hex } from '../encoding/primitives.js';
import { requireEqual, requireEvidence } from '../errors.js';
import {
  type AuditExpectation,
  type AuditResult,
  checkAuditTerms,
  checkCheckpoint,
  checkCompleteness,
} from './audit.js';
import { type BlockEntry, hashEntryLeaf } from './block-types.js';
import {
  BlockHeader,
  type Books,
  type CheckpointEvidence,
  type Countersignature,
  type CreditRecord,
  type DebitEvidence,
  type GrantEvidence,
  type Inclusion,
  MAX_TRANSFER_LIFETIME_MILLIS,
  type PaymentEvidence,
  type Receipt,
  type Refusal,
  type SignedHeader,
  type StateRecord,
  type TitleProof,
  Transfer,
} from './channel-types.js';
import {
  type AnswerProof,
  type DrawRequest,
  type EndedDraw,
  EndedDrawTerms,
  type GrantQuery,
  GrantStatusTerms,
  type SignedGrantStatus,
  type UnpaidDraw,
  UnpaidDrawTerms,
} from './draw-types.js';
import { verifySignature } from './ed25519.js';
import { verifyAttestations } from './exit-attestations.js';
import { computeGrantId, findTransferSigner, listGrantSignatures } from './grant-rules.js';
import type { GrantChain } from './grant-types.js';
import {
  computeMerkleRoot,
  computeTitlesRoot,
  computeTransferId,
  hashBooks,
  hashCreditLeaf,
  hashCreditState,
  hashDebitLeaf,
  hashRefusalLeaf,
  hashState,
} from './hashes.js';
import type { AuditProof, Genesis, LedgerHead } from './ledger-types.js';
import { encodeMessage, hashBytes, Tag } from './messages.js';
import { type SearchQuery, SearchTerms, type SignedSearch } from './signed-search.js';
import { isMemberOf, type SplitReceipt } from './split.js';
import { type FetchLedgerHead, type RefreshOptions, ZoneKeys } from './zone-keys.js';

/** Verifies evidence against a genesis. Each method rejects with a `VerificationError`. */
export class Verifier {
  readonly networkId: Hex;
  readonly #zoneKeys: ZoneKeys;
  readonly #blockIntervalMillis: number;
  readonly #ledgerKey: Hex;
  readonly #genesisZoneCount: number;
  /** A block holds many entries, so each header's signature is checked once. */
  readonly #headerChecks = new BoundedCache<string, Promise<boolean>>(1024);
  /** Likewise for the grant that all of a device's payments carry. Its terms determine its signer. */
  readonly #grantChecks = new BoundedCache<string, Promise<boolean>>(1024);

  /**
   * Without `fetchLedgerHead` the verifier is offline: it knows the genesis keys and those of the
   * heads passed to `verifyLedgerHead`.
   */
  constructor(genesis: Genesis, fetchLedgerHead?: FetchLedgerHead, options?: RefreshOptions) {
    this.#zoneKeys = new ZoneKeys(genesis, fetchLedgerHead, options);
    this.networkId = this.#zoneKeys.networkId;
    this.#blockIntervalMillis = genesis.blockIntervalMillis;
    this.#ledgerKey = genesis.ledgerKey;
    this.#genesisZoneCount = genesis.zones.length;
  }

  /** The height of the newest ledger head that this verifier has verified, or -1. */
  get ledgerHeight(): bigint {
    return this.#zoneKeys.ledgerHeight;
  }

  /** Also adopts the head's zone keys if it is the newest so far. */
  verifyLedgerHead(head: LedgerHead): Promise<void> {
    return this.#zoneKeys.verifyLedgerHead(head);
  }

  /** Proves that both zones signed the transfer. Returns its id. */
  async verifyReceipt({ debit, credit }: Receipt): Promise<Hex> {
    const id = await this.verifyDebit(debit);
    await this.#verifyCountersignature(id, debit.transfer.terms.recipient, credit);
    return id;
  }

  /** Proves that the sender's zone debited every part of `split`, and that one has arrived. Returns that one's id. */
  async verifySplitReceipt({ split, receipt }: SplitReceipt): Promise<Hex> {
    const id = await this.verifyReceipt(receipt);
    requireEvidence(
      isMemberOf(split, receipt.debit.transfer.terms),
      `transfer ${id} is not a part of the split`,
    );
    return id;
  }

  /** Proves that the sender and its zone signed the transfer. Returns its id. */
  async verifyDebit({ transfer, linkSequence, inclusion }: DebitEvidence): Promise<Hex> {
    const { terms, signature, grants } = transfer;
    requireEqual("the transfer's network_id", terms.networkId, this.networkId);
    const message = encode(Transfer, terms);
    const id = hashBytes(message);
    const sender = parseAddress(terms.sender);
    const [isSigned] = await Promise.all([
      verifySignature(findTransferSigner(transfer), message, signature),
      this.#verifyInclusion(sender.zone, hashDebitLeaf(id, linkSequence), inclusion),
      grants && this.#verifyGrantSignatures(grants),
    ]);
    requireEvidence(isSigned, `the sender's signature of transfer ${id} is invalid`);
    return id;
  }

  /** Proves that the channel's owner authorized a grant, and that its zone logged it. */
  async verifyGrant({ grants, inclusion }: GrantEvidence): Promise<void> {
    const { networkId, channel } = grants.grant.terms;
    requireEqual("the grant's network_id", networkId, this.networkId);
    await this.#verifyGrantSignatures(grants);
    await this.verifyEntry(parseAddress(channel).zone, { type: 'granted', grants }, inclusion);
  }

  /** Proves that `zone` has logged `entry`, such as a revocation or a policy order. */
  async verifyEntry(zone: number, entry: BlockEntry, inclusion: Inclusion): Promise<void> {
    await this.#verifyInclusion(zone, hashEntryLeaf(entry), inclusion);
  }

  /** Proves that `terms` is the transfer of `request`, and that the zone found no earlier one after it was sent. */
  async verifyUnpaidDraw(
    { grants, amount, reference, nonce }: DrawRequest,
    { terms, blockTime, proof }: UnpaidDraw,
  ): Promise<void> {
    const { channel: sender, recipient = '' } = grants.grant.terms;
    const grantId = computeGrantId(grants.grant.terms);
    const expected = {
      networkId: this.networkId,
      sender,
      recipient,
      amount,
      reference,
      grantId,
      split: undefined,
    };
    const transferId = computeTransferId(terms);
    requireEqual("the id of the draw's terms", transferId, computeTransferId({ ...terms, ...expected }));
    requireEvidence(
      terms.expiresAt <= blockTime + MAX_TRANSFER_LIFETIME_MILLIS,
      `the draw's expires_at ${terms.expiresAt} is too far after block_time ${blockTime}`,
    );
    const message = encodeMessage(Tag.PREPARED_DRAW, UnpaidDrawTerms, { transferId, blockTime, nonce });
    await this.#verifyAnswer(sender, message, proof, `the terms of draw ${transferId}`);
  }

  /** Proves that the grant of the request has ended without paying its reference. */
  async verifyEndedDraw(
    { grants, reference, nonce }: DrawRequest,
    { blockTime, proof }: EndedDraw,
  ): Promise<void> {
    const grantId = computeGrantId(grants.grant.terms);
    const message = encodeMessage(Tag.ENDED_DRAW, EndedDrawTerms, { grantId, reference, blockTime, nonce });
    await this.#verifyAnswer(grants.grant.terms.channel, message, proof, `the end of grant ${grantId}`);
  }

  /** Proves that the payer's zone has answered the query with `status`. */
  async verifyGrantStatus(
    { grants, nonce }: GrantQuery,
    { status, proof }: SignedGrantStatus,
  ): Promise<void> {
    const grantId = computeGrantId(grants.grant.terms);
    const message = encodeMessage(Tag.GRANT_STATUS, GrantStatusTerms, { grantId, status, nonce });
    await this.#verifyAnswer(grants.grant.terms.channel, message, proof, `the status of grant ${grantId}`);
  }

  /** Requires that the newest key of the zone of `channel` has signed `message`. */
  async #verifyAnswer(
    channel: Address,
    message: Bytes,
    proof: AnswerProof,
    description: string,
  ): Promise<void> {
    const { zone } = parseAddress(channel);
    const key = await this.#zoneKeys.findCurrentKey(zone, proof.generation);
    requireEvidence(
      await verifySignature(key, message, proof.signature),
      `zone ${zone} has not signed ${description}`,
    );
  }

  /** Proves that the sender's zone will never sign `transfer`. */
  async verifyRefusal(transfer: Transfer, { reason, inclusion }: Refusal): Promise<void> {
    const leaf = hashRefusalLeaf(computeTransferId(transfer), reason);
    await this.#verifyInclusion(parseAddress(transfer.sender).zone, leaf, inclusion);
  }

  /** Proves that `zone` signed the header, with a key that still counts for it. */
  async verifyBlockHeader(zone: number, block: SignedHeader): Promise<void> {
    await this.#verifyHeader(zone, block);
    await this.#zoneKeys.requireUsable(block.header);
  }

  /** Proves that nobody has removed a match from the answer to `query`. The caller verifies the records. */
  async verifySearch(query: SearchQuery, { records, headSequence, proof }: SignedSearch): Promise<void> {
    const { zone } = parseAddress(query.channel);
    const matches = records.map(({ state }) => computeTransferId(state.debit.transfer.terms));
    const message = encodeMessage(Tag.SEARCH, SearchTerms, {
      networkId: this.networkId,
      query,
      matches,
      headSequence,
    });
    requireEvidence(
      proof !== undefined &&
        (await verifySignature(
          await this.#zoneKeys.findCurrentKey(zone, proof.generation),
          message,
          proof.signature,
        )),
      `zone ${zone} has not signed this answer to the search of ${query.channel}`,
    );
  }

  /** Verifies an element of a state chain. Returns its transfer's id. */
  async verifyStateRecord({ state: { debit, opening }, status, credit }: StateRecord): Promise<Hex> {
    const { terms } = debit.transfer;
    requireEqual('next_state_hash', terms.nextStateHash, hashState(terms, opening));
    return this.verifyPayment({ debit, status, credit });
  }

  /** Verifies a debit and what its status claims. Returns its transfer's id. */
  async verifyPayment({ debit, status, credit }: PaymentEvidence): Promise<Hex> {
    const { terms } = debit.transfer;
    const [senderZone, recipientZone] = [parseAddress(terms.sender).zone, parseAddress(terms.recipient).zone];
    const isByLedger = status === 'reclaimed' || status === 'delivered';
    requireEvidence(
      (status === 'withdrawal') === (recipientZone === LEDGER_ZONE) &&
        (status === 'final') === (credit !== undefined) &&
        !(isByLedger && senderZone === recipientZone),
      `status ${status} contradicts the evidence of state ${terms.sequence}`,
    );
    const id = await (credit ? this.verifyReceipt({ debit, credit }) : this.verifyDebit(debit));
    if (isByLedger) {
      // No signature covers the status, so the ledger's head must allow it.
      await this.#zoneKeys.requireConfirmed(
        (accounts) =>
          status === 'reclaimed'
            ? accounts[senderZone]?.reclaimed.some((link) => link.recipientZone === recipientZone) === true
            : [senderZone, recipientZone].some((zone) => (accounts[zone]?.sealedAt ?? 0n) > 0n),
        `the ledger's head does not allow status ${status} on the link from zone ${senderZone} to zone ${recipientZone}`,
      );
    }
    return id;
  }

  /** Verifies an element of a credit chain. Returns its credit state's hash. */
  async verifyCreditRecord({ credit: { state, inclusion }, source, debit }: CreditRecord): Promise<Hex> {
    requireEvidence(
      (source === 'payment') === (debit !== undefined),
      `source ${source} contradicts the evidence of credit ${state.opening.creditSequence}`,
    );
    const creditStateHash = hashCreditState(state);
    await this.#verifyCountersignature(state.sourceId, state.channel, { creditStateHash, inclusion });
    if (debit) {
      requireEqual('source_id', state.sourceId, await this.verifyDebit(debit));
      requireEqual("the credit's channel", state.channel, debit.transfer.terms.recipient);
      requireEqual("the credit's amount", state.amount, debit.transfer.terms.amount);
    }
    return creditStateHash;
  }

  /**
   * Proves that a channel's title is a leaf of the tree that its zone signed at a checkpoint. With
   * `audit`, a verified proof, that checkpoint must be the one in its cut.
   */
  async verifyTitleProof(proof: TitleProof, audit?: AuditProof): Promise<void> {
    const { block, checkpoint } = proof.checkpoint;
    const { zone } = parseAddress(proof.channel);
    requireEqual("the title tree's root", computeTitlesRoot(proof), checkpoint.titlesRoot.hash);
    requireEvidence(
      proof.title <= checkpoint.titlesRoot.sum,
      `title ${proof.title} exceeds the zone's total`,
    );
    await this.#verifyCheckpoint(zone, proof.checkpoint);
    checkCheckpoint(zone, checkpoint);
    await this.#zoneKeys.requireUsable(block.header);
    if (audit === undefined) return;
    const position = audit.zones[zone]?.position;
    requireEvidence(
      position?.type === 'checkpoint' && position.evidence.block.signature === block.signature,
      `block ${block.header.height} of zone ${zone} is not a checkpoint of the cut of epoch ${audit.epoch}`,
    );
  }

  /**
   * Proves that the pool covers every title and every transfer in flight (docs/audit.md). Every zone
   * that is not sealed must be proved or attested, and the cut must be recent unless `epoch` names it.
   */
  async verifyAudit(proof: AuditProof, expected: AuditExpectation = {}): Promise<AuditResult> {
    const result = await this.verifyPartialAudit(proof);
    checkCompleteness(proof, result, this.#blockIntervalMillis, expected);
    return result;
  }

  /** Verifies all that `proof` holds, whatever its age. It proves nothing about `unverifiedZones`. */
  async verifyPartialAudit(proof: AuditProof): Promise<AuditResult> {
    await Promise.all([this.verifyLedgerHead(proof.ledger), this.verifyLedgerHead(proof.latestLedger)]);
    const result = checkAuditTerms(proof, this.#genesisZoneCount);
    await verifyAttestations(proof, this.#ledgerKey);
    await Promise.all(
      proof.zones.map(async ({ position }, zone) => {
        if (position.type === 'checkpoint') await this.#verifyCheckpoint(zone, position.evidence);
        if (position.type === 'latest_block') await this.#verifyBooks(zone, position.block, position.books);
      }),
    );
    return result;
  }

  async #verifyGrantSignatures(grants: GrantChain): Promise<void> {
    for (const { key, message, signature } of listGrantSignatures(grants)) {
      const id = hashBytes(message);
      const isSigned = await this.#grantChecks.getOrCompute(id + signature, () =>
        verifySignature(key, message, signature),
      );
      requireEvidence(isSigned, `the signature of grant ${id} is invalid`);
    }
  }

  async #verifyCountersignature(id: Hex, channel: string, credit: Countersignature): Promise<void> {
    await this.#verifyInclusion(
      parseAddress(channel).zone,
      hashCreditLeaf(id, credit.creditStateHash),
      credit.inclusion,
    );
  }

  async #verifyCheckpoint(zone: number, { block, checkpoint }: CheckpointEvidence): Promise<void> {
    requireEqual("the checkpoint's entry_count", block.header.entryCount, 1);
    requireEqual(
      "the checkpoint's hash",
      hashEntryLeaf({ type: 'checkpoint', ...checkpoint }),
      block.header.entriesRoot,
    );
    await this.#verifyBooks(zone, block, checkpoint.books);
  }

  async #verifyBooks(zone: number, block: SignedHeader, books: Books): Promise<void> {
    requireEqual(`the hash of zone ${zone}'s books`, hashBooks(books), block.header.booksHash);
    await this.#verifyHeader(zone, block);
  }

  async #verifyInclusion(zone: number, leaf: Hex, inclusion: Inclusion): Promise<void> {
    requireEqual('the Merkle root', computeMerkleRoot(leaf, inclusion), inclusion.block.header.entriesRoot);
    await this.verifyBlockHeader(zone, inclusion.block);
  }

  async #verifyHeader(zone: number, { header, signature }: SignedHeader): Promise<void> {
    requireEqual("the header's network_id", header.networkId, this.networkId);
    requireEqual("the header's zone", header.zone, zone);
    const key = await this.#zoneKeys.findKey(header);
    const message = encodeMessage(Tag.BLOCK_HEADER, BlockHeader, header);
    const isSigned = await this.#headerChecks.getOrCompute(hashBytes(message) + signature, () =>
      verifySignature(key, message, signature),
    );
    requireEvidence(isSigned, `the signature of block ${header.height} of zone ${zone} is invalid`);
  }
}
