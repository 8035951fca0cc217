import { formatAddress } from '../encoding/address.js';
import { checkField } from '../encoding/codec.js';
import { type Hex, u64 } from '../encoding/primitives.js';
import { NereidError, requireEvidence } from '../errors.js';
import { formatAmount, parseAmount } from '../merchant/amounts.js';
import { type Invoice, parseInvoice } from '../merchant/invoice.js';
import {
  verifyWebhook,
  verifyWebhookBatch,
  type WebhookEvent,
  type WebhookRequest,
} from '../merchant/webhook.js';
import type { AuditResult } from '../protocol/audit.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { AuditProof, type Genesis } from '../protocol/ledger-types.js';
import type { Delegation } from '../protocol/signing.js';
import type { Verifier } from '../protocol/verifier.js';
import { ServiceClient } from '../service/service-client.js';
import { type RestoreOptions, restoreWallet } from '../wallet/restore.js';
import { Wallet, type WalletOptions } from '../wallet/wallet.js';
import { Channel } from './channel.js';
import type { CallOptions } from './deadline.js';
import { Ledger } from './ledger.js';
import { type ClientOptions, Network } from './network.js';
import { ClientConfig } from './topology.js';

export type ChannelOptions = {
  readonly key: SigningKey;
  /** Reads from the zone's watchtowers, which outlive it. They serve no stream, view or title proof. */
  readonly useWatchtowers?: boolean;
} & ({ readonly zone: number } | { readonly delegation: Delegation });

export interface AuditOptions extends CallOptions {
  /** A past epoch, or `next` for a cut after every payment that is final now. Default: the newest. */
  readonly epoch?: bigint | 'next';
}

/** A client of one network. Creating it makes no request. */
export class Nereid {
  readonly genesis: Genesis;
  readonly networkId: Hex;
  /** Verifies evidence, and follows the zones' key rotations. */
  readonly verifier: Verifier;
  readonly ledger: Ledger;
  readonly #network: Network;

  /** `clientJson` is the parsed `client.json`. It is the root of trust, so get it from the operator. */
  constructor(clientJson: unknown, options: ClientOptions = {}) {
    this.#network = new Network(ClientConfig.fromJson(clientJson), options);
    this.genesis = this.#network.genesis;
    this.verifier = this.#network.verifier;
    this.networkId = this.verifier.networkId;
    this.ledger = new Ledger(this.#network);
  }

  /** Opens the wallet of `key` in `zone`. It takes ownership of the store, and makes no request. */
  openWallet(options: WalletOptions): Promise<Wallet> {
    return Wallet.open(this.#network, options);
  }

  /** Opens a wallet on a new device. It finds the key's zone, and fails if a key without a home has no channel. */
  restoreWallet(restore: RestoreOptions, options: CallOptions = {}): Promise<Wallet> {
    return restoreWallet(this.#network, restore, options);
  }

  /** Returns a random zone that is not sealed, for a new wallet. */
  async chooseZone(options: CallOptions = {}): Promise<number> {
    const zones = await this.ledger.listOpenZones(options);
    const zone = zones[Math.floor(Math.random() * zones.length)];
    if (zone === undefined) throw new NereidError('every zone of the network is sealed');
    return zone;
  }

  /** Returns read access to the channel of `key` in `zone`, or to one that delegated to `key`. */
  getChannel(options: ChannelOptions): Channel {
    const address =
      'delegation' in options
        ? options.delegation.terms.channel
        : formatAddress(options.zone, options.key.publicKey);
    return new Channel(this.#network, { ...options, address });
  }

  /** Returns the calls of a compliance key or a feed key. */
  getService(key: SigningKey): ServiceClient {
    return new ServiceClient(this.#network, key);
  }

  /** Fetches a proof of solvency from a watchtower, and verifies it. An old cut is an error, unless `epoch` names it. */
  async getAudit(options: AuditOptions = {}): Promise<AuditResult & { readonly proof: AuditProof }> {
    const { epoch } = options;
    const query =
      epoch === undefined
        ? ''
        : epoch === 'next'
          ? '?after=now'
          : `?epoch=${checkField('epoch', u64, epoch)}`;
    const idleTimeoutMillis = 4000 + (epoch === 'next' ? 3 * this.genesis.blockIntervalMillis : 0);
    const knownHeight = this.verifier.ledgerHeight;
    const proof = await this.#network.runCall(options, (signal) =>
      this.#network.watchtowers.fetchJson(AuditProof, {
        path: `/v1/audit${query}`,
        signal,
        idleTimeoutMillis,
      }),
    );
    requireEvidence(
      epoch !== 'next' || proof.epoch >= knownHeight,
      `epoch is ${proof.epoch}, but the ledger was at block ${knownHeight} before the request`,
    );
    const expected = typeof epoch === 'bigint' ? { epoch } : { now: new Date() };
    return { ...(await this.verifier.verifyAudit(proof, expected)), proof };
  }

  /** Decodes an invoice's URI, and verifies its network and its merchant's signature. */
  parseInvoice(uri: string): Promise<Invoice> {
    return parseInvoice(uri, this.networkId);
  }

  /** Verifies a request from `nereid listen`: its signature, its age and the receipt in it. */
  verifyWebhook(request: WebhookRequest): Promise<WebhookEvent> {
    return verifyWebhook(request, this.verifier);
  }

  /** Like `verifyWebhook`, for any `--batch-size`. It returns the request's events in order. */
  verifyWebhookBatch(request: WebhookRequest): Promise<WebhookEvent[]> {
    return verifyWebhookBatch(request, this.verifier);
  }

  /** Converts a decimal amount such as `12.50` to minor units. An ambiguous one is an error. */
  parseAmount(text: string): bigint {
    return parseAmount(text, this.genesis.currency);
  }

  formatAmount(amount: bigint): string {
    return formatAmount(amount, this.genesis.currency);
  }
}
