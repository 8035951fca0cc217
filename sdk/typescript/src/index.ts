export type { Chain, ListOptions, Page, PageOptions, StreamOptions } from './client/chain.js';
export type { Channel } from './client/channel.js';
export type { ConnectionState } from './client/connection-monitor.js';
export type { CallOptions } from './client/deadline.js';
export type { Credit, Debit } from './client/entries.js';
export type { Ledger } from './client/ledger.js';
export { type AuditOptions, type ChannelOptions, Nereid } from './client/nereid.js';
export type { ClientOptions } from './client/network.js';
export { ApiError, ConnectionError, type Fetch, type FetchResponse } from './client/http.js';
export { type Address, formatAddress, LEDGER_ZONE, parseAddress } from './encoding/address.js';
export { type Codec, decode, encode, type Json } from './encoding/codec.js';
export type { Hex } from './encoding/primitives.js';
export {
  InputError,
  NereidError,
  ReferenceConflictError,
  StoreError,
  StoreLockedError,
  TimeoutError,
  VerificationError,
  ZoneSealedError,
} from './errors.js';
export { formatAmount, parseAmount } from './merchant/amounts.js';
export { getInvoiceSplit, type Invoice } from './merchant/invoice.js';
export type { InvoiceState } from './merchant/invoice-state.js';
export type { WebhookEvent, WebhookRequest } from './merchant/webhook.js';
export type { DrawParams, GrantStatus, Payee } from './payee/payee.js';
export type { ChannelView, ErrorCode } from './protocol/api-types.js';
export type { AuditExpectation, AuditResult, Liabilities, ZoneAudit } from './protocol/audit.js';
export { BlockEntry } from './protocol/block-types.js';
export {
  ChannelEvidence,
  CreditRecord,
  DebitEvidence,
  GrantEvidence,
  Receipt,
  Refusal,
  type RefusalReason,
  StateRecord,
  TitleProof,
  Transfer,
} from './protocol/channel-types.js';
export type { ExitView } from './protocol/claims.js';
export { type KeyOptions, SigningKey } from './protocol/ed25519.js';
export { computeTransferId } from './protocol/hashes.js';
export type {
  ActiveGrant,
  ActivePolicy,
  Grant,
  GrantList,
  GrantTerms,
  Limits,
  PolicyTerms,
} from './protocol/grant-types.js';
export { AuditProof, type Currency, Genesis, LedgerHead } from './protocol/ledger-types.js';
export { Delegation } from './protocol/signing.js';
export { hashSplit, Split, type SplitPart, SplitReceipt } from './protocol/split.js';
export { Verifier } from './protocol/verifier.js';
export { createFeedCursor, type FeedBlock, FeedCursor } from './service/feed.js';
export type { ServiceClient } from './service/service-client.js';
export type { DepositParams, DepositResult } from './wallet/deposit.js';
export { DeviceAuthorization } from './wallet/devices.js';
export type { DeviceParams, HoldParams, MandateParams } from './wallet/grant-drafts.js';
export type { LimitParams } from './wallet/grant-orders.js';
export { IndexedDbStore } from './wallet/indexed-db-store.js';
export {
  formatKeyFile,
  formatSeedPhrase,
  type KeyFile,
  parseKeyFile,
  parseSeedPhrase,
  type PassphraseOptions,
} from './wallet/key-file.js';
export type { AbandonReason, PaymentResult, PaymentStatus, UnresolvedPayment } from './wallet/payment.js';
export type { PaymentKey } from './wallet/references.js';
export type { RestoreOptions } from './wallet/restore.js';
export { MemoryStore, type SegmentStore, type WalletStore } from './wallet/store.js';
export type {
  InvoiceParams,
  PaymentParams,
  RefundParams,
  Wallet,
  WalletOptions,
  WithdrawalParams,
} from './wallet/wallet.js';
