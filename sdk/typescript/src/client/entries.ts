// The elements of a channel's two chains, as the SDK returns them after verification.
import type { Address } from '../encoding/address.js';
import { type Codec, decodeVersioned } from '../encoding/codec.js';
import type { Hex } from '../encoding/primitives.js';
import { CreditPage, StatePage } from '../protocol/api-types.js';
import { CreditRecord, type Receipt, type SplitMember, StateRecord } from '../protocol/channel-types.js';
import { expandCreditPage, expandStatePage } from '../protocol/compact-page.js';
import { hashCreditState } from '../protocol/hashes.js';
import type { Verifier } from '../protocol/verifier.js';

export interface ChainEntry {
  /** The entry's 1-based index in its chain, and so a cursor. */
  readonly sequence: bigint;
  /** The transfer's or deposit's id. */
  readonly id: Hex;
  readonly channel: Address;
  readonly amount: bigint;
  readonly time: Date;
  readonly reference?: string;
  /** Present if it is one part of a split. */
  readonly split?: SplitMember;
  /** Present for a final payment. */
  readonly receipt?: Receipt;
  /** Present for a pending debit: whether it may already be final, since its recipient's zone has not said otherwise. */
  readonly isFinalityUnknown?: boolean;
  readonly stateHash: Hex;
  readonly priorStateHash: Hex;
}

/** An outgoing payment or withdrawal. */
export interface Debit extends ChainEntry {
  readonly status: StateRecord['status'];
  readonly recipient: Address;
  readonly reference: string;
  readonly record: StateRecord;
}

/**
 * An incoming payment, deposit or reclaim. Only a payment has a sender and a reference. One that the ledger
 * has delivered after a seal has them too, but has the source `deposit` and no receipt.
 */
export interface Credit extends ChainEntry {
  readonly source: CreditRecord['source'];
  readonly sender?: Address;
  /** Whether it arrived after its invoice expired. Present for a wallet's 256 newest invoices. */
  readonly isLate?: boolean;
  /** True in a page, never in a stream, if this deposit may be a delivery and the ledger did not answer. */
  readonly isDeliveryUnknown?: boolean;
  readonly record: CreditRecord;
}

export interface ChainFormat<R, E extends ChainEntry> {
  readonly path: string;
  readonly recordCodec: Codec<R>;
  readonly decodePage: (body: Uint8Array) => {
    readonly records: readonly R[];
    readonly headSequence: bigint;
  };
  verifyRecord(verifier: Verifier, record: R): Promise<E>;
}

export const DEBIT_CHAIN: ChainFormat<StateRecord, Debit> = {
  path: '/states',
  recordCodec: StateRecord,
  decodePage: (body) => decodeVersioned(StatePage, expandStatePage(body)),
  async verifyRecord(verifier, record) {
    const { debit } = record.state;
    const { sequence, sender, recipient, amount, reference, nextStateHash, priorStateHash, split } =
      debit.transfer.terms;
    return {
      sequence,
      id: await verifier.verifyStateRecord(record),
      status: record.status,
      ...(record.status === 'pending' && { isFinalityUnknown: true }),
      channel: sender,
      recipient,
      amount,
      reference,
      ...(split && { split }),
      time: new Date(Number(debit.inclusion.block.header.time)),
      receipt: record.credit && { debit, credit: record.credit },
      stateHash: nextStateHash,
      priorStateHash,
      record,
    };
  },
};

/** Returns the receipt of a credit, if it is a payment. */
export function buildReceipt(
  { debit, credit }: CreditRecord,
  creditStateHash = hashCreditState(credit.state),
): Receipt | undefined {
  return debit && { debit, credit: { creditStateHash, inclusion: credit.inclusion } };
}

export const CREDIT_CHAIN: ChainFormat<CreditRecord, Credit> = {
  path: '/credits',
  recordCodec: CreditRecord,
  decodePage: (body) => decodeVersioned(CreditPage, expandCreditPage(body)),
  async verifyRecord(verifier, record) {
    const {
      source,
      debit,
      credit: { state, inclusion },
    } = record;
    const creditStateHash = await verifier.verifyCreditRecord(record);
    return {
      sequence: state.opening.creditSequence,
      id: state.sourceId,
      source,
      channel: state.channel,
      sender: debit?.transfer.terms.sender,
      amount: state.amount,
      reference: debit?.transfer.terms.reference,
      ...(debit?.transfer.terms.split && { split: debit.transfer.terms.split }),
      time: new Date(Number(inclusion.block.header.time)),
      receipt: buildReceipt(record, creditStateHash),
      stateHash: creditStateHash,
      priorStateHash: state.opening.priorCreditHash,
      record,
    };
  },
};
