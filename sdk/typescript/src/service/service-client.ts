import { verifyWhenConfirmed } from '../client/confirmation.js';
import type { CallOptions } from '../client/deadline.js';
import { type ApiError, BINARY_MEDIA_TYPE, hasErrorCode } from '../client/http.js';
import type { Network } from '../client/network.js';
import type { NodeGroup } from '../client/node-group.js';
import { type Address, address, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import { checkField, type Codec } from '../encoding/codec.js';
import { bool, type Hex } from '../encoding/primitives.js';
import { InputError } from '../errors.js';
import { FeedPage } from '../protocol/block-types.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { type ActivePolicy, PolicyOrder, PolicyTerms, PolicyView } from '../protocol/grant-types.js';
import { ZERO_HASH } from '../protocol/hashes.js';
import { encodeMessage, hashMessage, Tag } from '../protocol/messages.js';
import { generateRandomHex, signServiceToken } from '../protocol/signing.js';
import { checkLimits, type LimitParams, logOrder } from '../wallet/grant-orders.js';
import { checkBlocks, type FeedBlock, FeedCursor, FeedSource } from './feed.js';

/** Half of the 10 minutes that nodes allow, so that the clock may be off in either direction. */
const TOKEN_LIFETIME_MILLIS = 300_000;
const TOKEN_REUSE_MILLIS = 30_000;

/** The requests of a compliance key or a feed key (docs/grants.md). */
export class ServiceClient {
  readonly #network: Network;
  readonly #key: SigningKey;
  readonly #feedSources = new Map<number, FeedSource>();
  #token: { header: Promise<string>; signedAt: number } | undefined;

  /** Applications call `Nereid.getService`. */
  constructor(network: Network, key: SigningKey) {
    this.#network = network;
    this.#key = key;
  }

  /** Returns the zone's unsigned view of the channel's policy, if it has one. */
  async getPolicy(channel: Address, options: CallOptions = {}): Promise<ActivePolicy | undefined> {
    const { zone, address: canonical } = parseChannel(channel);
    const { replicas } = this.#network.getZone(zone);
    const path = `/v1/channels/${canonical}/policy`;
    return (await this.#network.runCall(options, (signal) => this.#read(replicas, PolicyView, path, signal)))
      .policy;
  }

  /** Resolves once no debit of `channel` can be signed, or can be again. Its limits stay. */
  async setFrozen(channel: Address, isFrozen: boolean, options: CallOptions = {}): Promise<PolicyTerms> {
    return this.#changePolicy(channel, { frozen: checkField('isFrozen', bool, isFrozen) }, options);
  }

  /** Resolves once `limits` apply to the debits of `channel`. `undefined` removes them. */
  async setLimits(
    channel: Address,
    limits: LimitParams | undefined,
    options: CallOptions = {},
  ): Promise<PolicyTerms> {
    return this.#changePolicy(channel, { limits: limits && checkLimits(limits) }, options);
  }

  /** Returns the verified blocks after `cursor`, or none if its zone has released no later one. */
  async readBlocks(cursor: FeedCursor, options: CallOptions = {}): Promise<FeedBlock[]> {
    const { zone, height } = checkField('cursor', FeedCursor, cursor);
    const source = this.#feedSources.get(zone) ?? new FeedSource(this.#network.getZone(zone).feed);
    this.#feedSources.set(zone, source);
    const path = `/v1/zones/${zone}/blocks?from=${height + 1n}`;
    return this.#network.runCall(options, async (signal) => {
      const page = await source.readPage(
        (nodes, readSignal) => this.#read(nodes, FeedPage, path, readSignal),
        signal,
      );
      const blocks = checkBlocks(cursor, page);
      // The last header's signature covers the earlier ones, through their hashes.
      const last = page.blocks.at(-1)?.signedHeader;
      if (last) await verifyWhenConfirmed(() => this.#network.verifier.verifyBlockHeader(zone, last), signal);
      return blocks;
    });
  }

  /** Reads and orders again if another key's order takes the number, so that neither is lost. */
  #changePolicy(
    channel: Address,
    change: Partial<Pick<PolicyTerms, 'frozen' | 'limits'>>,
    options: CallOptions,
  ): Promise<PolicyTerms> {
    const network = this.#network;
    return network.runCall(options, async (signal) => {
      for (let rejection: { priorHash: Hex; error: ApiError } | undefined; ;) {
        const prior = (await this.getPolicy(channel, { ...options, signal }))?.terms;
        const terms = {
          networkId: network.verifier.networkId,
          channel: parseChannel(channel).address,
          number: (prior?.number ?? 0n) + 1n,
          priorHash: prior ? hashMessage(Tag.POLICY_ORDER, PolicyTerms, prior) : ZERO_HASH,
          nonce: generateRandomHex(32),
          signer: this.#key.publicKey,
          frozen: prior?.frozen ?? false,
          limits: prior?.limits,
          ...change,
        };
        if (rejection?.priorHash === terms.priorHash) throw rejection.error;
        const signature = await this.#key.sign(encodeMessage(Tag.POLICY_ORDER, PolicyTerms, terms));
        try {
          const order = { terms, signature };
          const request = { channel, path: '/v1/policy-orders', order: PolicyOrder.toJson(order) };
          await logOrder(network, request, { type: 'policy_set', order }, signal);
          return terms;
        } catch (error) {
          if (!hasErrorCode(error, 'order_rejected')) throw error;
          rejection = { priorHash: terms.priorHash, error };
        }
      }
    });
  }

  async #read<T>(nodes: NodeGroup, codec: Codec<T>, path: string, signal: AbortSignal): Promise<T> {
    const now = await this.#network.clock.readTime();
    if (!this.#token || Math.abs(now - this.#token.signedAt) > TOKEN_REUSE_MILLIS) {
      const expiresAt = BigInt(now + TOKEN_LIFETIME_MILLIS);
      const header = signServiceToken(this.#key, this.#network.verifier.networkId, expiresAt);
      this.#token = { header, signedAt: now };
    }
    const headers = { authorization: await this.#token.header, accept: BINARY_MEDIA_TYPE };
    return nodes.fetchBinary(codec, { path, headers, signal });
  }
}

function parseChannel(channel: Address): ReturnType<typeof parseAddress> {
  const parsed = parseAddress(checkField('channel', address, channel));
  if (parsed.zone === LEDGER_ZONE)
    throw new InputError(`${channel} is a ledger account, expected a channel`, 'channel');
  return parsed;
}
