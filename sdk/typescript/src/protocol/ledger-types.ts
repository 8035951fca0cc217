// The genesis, the ledger's blocks and the audit proof, as docs/formats.txt lists them.
import { address } from '../encoding/address.js';
import { list, optional, struct, union, type ValueOf } from '../encoding/codec.js';
import {
  bool,
  hash,
  int128,
  positiveU64,
  publicKey,
  signature,
  text,
  u32,
  u64,
} from '../encoding/primitives.js';
import { Books, CheckpointEvidence, SignedHeader } from './channel-types.js';

export const Currency = struct({ code: text, decimals: u32 });
export type Currency = ValueOf<typeof Currency>;

export const Genesis = struct({
  version: u32,
  name: text,
  currency: Currency,
  ledgerKey: publicKey,
  operatorKey: publicKey,
  blockIntervalMillis: u32,
  challengeWindow: u32,
  minimumWithdrawal: u64,
  zones: list(struct({ key: publicKey, bond: u64 })),
  accounts: list(struct({ key: publicKey, balance: u64 })),
});
export type Genesis = ValueOf<typeof Genesis>;

export const ZoneAccount = struct({
  keys: list(struct({ key: publicKey, cutHeight: u64, cutHash: hash, retired: bool })),
  slice: int128,
  bond: int128,
  booksHeight: u64,
  booksLedgerHeight: u64,
  booksIncludedAt: u64,
  unacknowledgedSince: u64,
  sealedAt: u64,
  depositsTotal: int128,
  withdrawalsPaid: int128,
  exitPayoutsPaid: int128,
  payoutsWaiting: int128,
  openExitCount: u64,
  reclaimed: list(struct({ recipientZone: u32, count: u64, amount: int128 })),
});
export type ZoneAccount = ValueOf<typeof ZoneAccount>;

export const LedgerSummary = struct({ pool: int128, zones: list(ZoneAccount) });

export const LedgerHeader = struct({
  networkId: hash,
  height: u64,
  priorHash: hash,
  time: u64,
  claimCount: u32,
  claimsRoot: hash,
  eventsHash: hash,
  summaryHash: hash,
});

const SignedLedgerHeader = struct({ header: LedgerHeader, signature });

export const LedgerHead = struct({ signedHeader: SignedLedgerHeader, summary: LedgerSummary });
export type LedgerHead = ValueOf<typeof LedgerHead>;

export const DepositOrder = struct({
  networkId: hash,
  account: publicKey,
  recipient: address,
  amount: positiveU64,
  nonce: hash,
});
export type DepositOrder = ValueOf<typeof DepositOrder>;

export const DepositClaim = struct({ order: DepositOrder, signature });
export type DepositClaim = ValueOf<typeof DepositClaim>;

const Signer = struct({ key: publicKey, signature });

export const ZoneStatement = struct({
  position: union('type', {
    checkpoint: struct({ evidence: CheckpointEvidence }),
    latest_block: struct({ block: SignedHeader, books: Books }),
    no_block: struct({}),
    unavailable: struct({}),
  }),
  exits: struct({
    comparedTotal: int128,
    overpaidTotal: int128,
    signer: optional(Signer),
  }),
  heads: optional(list(struct({ height: u64, signer: Signer }))),
  absenceSigner: optional(Signer),
});
export type ZoneStatement = ValueOf<typeof ZoneStatement>;

/** What a watchtower signs for a `ZoneStatement`'s `exits`. */
export const ExitAttestation = struct({
  networkId: hash,
  zone: u32,
  epoch: u64,
  comparedTotal: int128,
  overpaidTotal: int128,
});

/** What a watchtower signs for an element of a `ZoneStatement`'s `heads`. */
export const HeadAttestation = struct({ networkId: hash, zone: u32, epoch: u64, height: u64 });

export const DisputeSummary = struct({
  headerHash: hash,
  fallbackWindow: u64,
  zones: list(
    struct({
      slots: list(struct({ generation: u32, key: optional(publicKey), lost: bool })),
      booksHash: hash,
      frozenAt: u64,
      fallbackAt: u64,
      unattestedSince: u64,
      exitCount: u32,
      approvedExitCount: u32,
    }),
  ),
});

/** A head with the watchtowers' keys. The first release's blocks have no `disputes`. */
export const AuditedHead = struct({
  signedHeader: SignedLedgerHeader,
  summary: LedgerSummary,
  disputes: optional(struct({ summary: DisputeSummary, signature })),
});

export const AuditProof = struct({
  version: u32,
  epoch: u64,
  ageBlocks: u64,
  missing: list(text),
  ledger: AuditedHead,
  latestLedger: AuditedHead,
  zones: list(ZoneStatement),
});
export type AuditProof = ValueOf<typeof AuditProof>;
