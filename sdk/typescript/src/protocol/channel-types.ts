// Transfers and their evidence. Each constant is the codec of the type of the same name, and
// docs/formats.txt fixes the order of its fields. Times are milliseconds since the Unix epoch.
import { address } from '../encoding/address.js';
import {
  type Codec,
  decode,
  encode,
  enumeration,
  FORMAT_VERSION,
  list,
  optional,
  rejectValue,
  struct,
  type ValueOf,
} from '../encoding/codec.js';
import {
  createStringCodec,
  cumulativeTotal,
  hash,
  int128,
  positiveU64,
  signature,
  u32,
  u64,
} from '../encoding/primitives.js';
import { GrantChain } from './grant-types.js';
import { Tag } from './messages.js';

export const MAX_TRANSFER_LIFETIME_MILLIS = 30_000n;
export const MAX_REFERENCE_BYTES = 128;
export const referenceText = createStringCodec(MAX_REFERENCE_BYTES);

export const Totals = struct({
  debitTotal: cumulativeTotal,
  creditTotal: cumulativeTotal,
  depositTotal: cumulativeTotal,
});
export type Totals = ValueOf<typeof Totals>;

export const StateOpening = struct({ totals: Totals, salt: hash });
export type StateOpening = ValueOf<typeof StateOpening>;

export const transferPrefixFields = {
  networkId: hash,
  sender: address,
  recipient: address,
  amount: positiveU64,
  sequence: positiveU64,
  priorStateHash: hash,
};
export const transferSuffixFields = { expiresAt: u64, reference: referenceText };

export const SplitMember = struct({ index: u32, count: u32, hash });
export type SplitMember = ValueOf<typeof SplitMember>;

/** A transfer or a state has this version if it has a `grantId` or a `split`. */
export const EXTENDED_VERSION = 2;
export const transferExtensionFields = {
  grantId: optional(hash),
  split: optional(SplitMember),
};

const plainFields = { ...transferPrefixFields, nextStateHash: hash, ...transferSuffixFields };
const PlainTransfer = struct(plainFields);
const ExtendedTransfer = struct({ ...plainFields, ...transferExtensionFields });
export type Transfer = ValueOf<typeof ExtendedTransfer>;

export const isExtended = ({ grantId, split }: Pick<Transfer, 'grantId' | 'split'>): boolean =>
  grantId !== undefined || split !== undefined;

/** Its binary encoding is the signed message. */
export const Transfer: Codec<Transfer> = {
  ...ExtendedTransfer,
  write(writer, value) {
    writer.writeByte(Tag.TRANSFER);
    writer.writeByte(isExtended(value) ? EXTENDED_VERSION : FORMAT_VERSION);
    (isExtended(value) ? ExtendedTransfer : PlainTransfer).write(writer, value);
  },
  read(reader) {
    const [tag, version] = [reader.readByte(), reader.readByte()];
    if (tag !== Tag.TRANSFER) rejectValue(`the byte ${Tag.TRANSFER} of a transfer's tag`, tag);
    if (version === FORMAT_VERSION) return PlainTransfer.read(reader);
    if (version !== EXTENDED_VERSION) rejectValue("the byte 1 or 2 of a transfer's version", version);
    const terms = ExtendedTransfer.read(reader);
    return isExtended(terms) ? terms : rejectValue('version 1 without grant_id and split', version);
  },
};

const signedFields = { terms: Transfer, signature };
const SignedTerms = struct(signedFields);
const SignedTransferJson = struct({ ...signedFields, grants: optional(GrantChain) });
export type SignedTransfer = ValueOf<typeof SignedTransferJson>;

/** In binary, the grants follow their length, exactly if the terms have a `grantId`. */
export const SignedTransfer: Codec<SignedTransfer> = {
  ...SignedTransferJson,
  write(writer, value) {
    SignedTerms.write(writer, value);
    if (value.terms.grantId === undefined) return;
    const grants = encode(GrantChain, value.grants ?? rejectValue('the grants of grant_id', undefined));
    writer.writeUint32(grants.length);
    writer.writeBytes(grants);
  },
  read(reader) {
    const signed = SignedTerms.read(reader);
    if (signed.terms.grantId === undefined) return signed;
    return { ...signed, grants: decode(GrantChain, reader.readBytes(reader.readUint32())) };
  },
};

export const Submission = struct({ transfer: SignedTransfer, opening: StateOpening });
export type Submission = ValueOf<typeof Submission>;

export const BlockHeader = struct({
  networkId: hash,
  zone: u32,
  generation: u32,
  height: u64,
  priorHash: hash,
  epoch: u64,
  ledgerHeight: u64,
  time: u64,
  entryCount: u32,
  entriesRoot: hash,
  booksHash: hash,
});
export type BlockHeader = ValueOf<typeof BlockHeader>;

export const SignedHeader = struct({ header: BlockHeader, signature });
export type SignedHeader = ValueOf<typeof SignedHeader>;

export const Inclusion = struct({ block: SignedHeader, index: u32, path: list(hash) });
export type Inclusion = ValueOf<typeof Inclusion>;

/** The proof that a channel's zone has logged a grant. */
export const GrantEvidence = struct({ grants: GrantChain, inclusion: Inclusion });
export type GrantEvidence = ValueOf<typeof GrantEvidence>;

export const DebitEvidence = struct({ transfer: SignedTransfer, linkSequence: u64, inclusion: Inclusion });
export type DebitEvidence = ValueOf<typeof DebitEvidence>;

export const Countersignature = struct({ creditStateHash: hash, inclusion: Inclusion });
export type Countersignature = ValueOf<typeof Countersignature>;

export const Receipt = struct({ debit: DebitEvidence, credit: Countersignature });
export type Receipt = ValueOf<typeof Receipt>;

export const RefusalReason = enumeration([
  'expired',
  'insufficient_funds',
  'invalid_totals',
  'channel_exiting',
  'link_down',
  'link_full',
  'net_debit_cap',
  'below_minimum_withdrawal',
  'channel_limit',
  'grant_inactive',
  'grant_limit',
  'channel_frozen',
  'policy_limit',
]);
export type RefusalReason = ValueOf<typeof RefusalReason>;

export const Refusal = struct({ reason: RefusalReason, inclusion: Inclusion });
export type Refusal = ValueOf<typeof Refusal>;

export const StateEvidence = struct({ debit: DebitEvidence, opening: StateOpening });
export type StateEvidence = ValueOf<typeof StateEvidence>;

export const StateRecord = struct({
  state: StateEvidence,
  status: enumeration(['final', 'pending', 'withdrawal', 'reclaimed', 'delivered']),
  credit: optional(Countersignature),
});
export type StateRecord = ValueOf<typeof StateRecord>;

/** What a payee can know of a `StateRecord`: all but its opening. */
export type PaymentEvidence = Omit<StateRecord, 'state'> & { readonly debit: DebitEvidence };

export const CreditOpening = struct({
  creditSequence: u64,
  priorCreditHash: hash,
  stateSequence: u64,
  totals: Totals,
  salt: hash,
});

export const CreditState = struct({ channel: address, sourceId: hash, amount: u64, opening: CreditOpening });
export type CreditState = ValueOf<typeof CreditState>;

export const CreditEvidence = struct({ state: CreditState, inclusion: Inclusion });
export type CreditEvidence = ValueOf<typeof CreditEvidence>;

export const CreditRecord = struct({
  credit: CreditEvidence,
  source: enumeration(['payment', 'deposit', 'reclaim']),
  debit: optional(DebitEvidence),
});
export type CreditRecord = ValueOf<typeof CreditRecord>;

export const ChannelEvidence = struct({ state: optional(StateRecord), credit: optional(CreditRecord) });
export type ChannelEvidence = ValueOf<typeof ChannelEvidence>;

const LinkTotals = struct({
  sentCount: u64,
  sentAmount: cumulativeTotal,
  receivedCount: u64,
  receivedAmount: cumulativeTotal,
});

export const Books = struct({
  titlesTotal: int128,
  exitPayoutsSeen: int128,
  ledger: LinkTotals,
  peers: list(LinkTotals),
});
export type Books = ValueOf<typeof Books>;

export const SumNode = struct({ hash, sum: int128 });
export type SumNode = ValueOf<typeof SumNode>;

export const Checkpoint = struct({ nextEpoch: u64, titlesRoot: SumNode, books: Books });
export type Checkpoint = ValueOf<typeof Checkpoint>;

export const CheckpointEvidence = struct({ block: SignedHeader, checkpoint: Checkpoint });
export type CheckpointEvidence = ValueOf<typeof CheckpointEvidence>;

export const TitleProof = struct({
  checkpoint: CheckpointEvidence,
  channel: address,
  title: int128,
  salt: hash,
  index: u32,
  path: list(hash),
});
export type TitleProof = ValueOf<typeof TitleProof>;
