import { type Address, parseAddress } from '../encoding/address.js';
import type { Codec } from '../encoding/codec.js';
import { NereidError } from '../errors.js';
import { COMPACT_PAGE_MEDIA_TYPE } from '../protocol/compact-page.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { type Delegation, signReadRequest } from '../protocol/signing.js';
import { type CallOptions, linkSignals } from './deadline.js';
import { BINARY_MEDIA_TYPE, hasErrorCode } from './http.js';
import type { Network, SingleWatchtower } from './network.js';
import type { NodeGroup, NodeRequest } from './node-group.js';
import { FRAMES_MEDIA_TYPE, LINES_MEDIA_TYPE, type StreamSplitter } from './stream-splitter.js';

/** Half of the 10 minutes that nodes allow, so that the clock may be off in either direction. */
const TOKEN_LIFETIME_MILLIS = 300_000;
const TOKEN_REUSE_MILLIS = 30_000;

export interface ChannelAccess {
  readonly address: Address;
  readonly key: SigningKey;
  readonly delegation?: Delegation;
  readonly useWatchtowers?: boolean;
  /** Reads whatever this one watchtower holds, which may lack final payments. */
  readonly staleWatchtower?: SingleWatchtower;
  /** Aborts when the channel's wallet is closed, and ends every call and stream. */
  readonly closeSignal?: AbortSignal;
}

/** Makes the authorized requests for one channel. It verifies nothing. */
export class ChannelEndpoint {
  readonly address: Address;
  readonly nodes: NodeGroup;
  readonly #streamNodes: NodeGroup;
  #token: { header: Promise<string>; signedAt: number } | undefined;

  constructor(
    readonly network: Network,
    readonly access: ChannelAccess,
  ) {
    const { address, zone } = parseAddress(access.address);
    this.address = address;
    this.nodes =
      access.staleWatchtower?.nodes ??
      network.getZone(zone)[access.useWatchtowers ? 'watchtowers' : 'replicas'];
    this.#streamNodes = access.useWatchtowers ? this.nodes : network.getZone(zone).streams;
  }

  /** Runs `run` with a signal that aborts at the call's deadline, or when the wallet is closed. */
  async runCall<T>(options: CallOptions, run: (signal: AbortSignal) => Promise<T>): Promise<T> {
    // A step of a call that `close` has ended reports the abort.
    if (this.access.closeSignal?.aborted && !options.signal?.aborted)
      throw new NereidError('the wallet is closed');
    const link = linkSignals(options.signal, this.access.closeSignal);
    try {
      return await this.network.runCall({ ...options, signal: link.signal }, run);
    } finally {
      link.dispose();
    }
  }

  read<T>(
    codec: Codec<T>,
    subpath: string,
    signal: AbortSignal | undefined,
    onHeaders?: NodeRequest['onHeaders'],
  ): Promise<T> {
    return this.#sendAuthorized(this.nodes, signal, (authorization) => {
      const headers = { authorization, accept: BINARY_MEDIA_TYPE };
      return this.nodes.fetchBinary(codec, { path: this.#getPath(subpath), headers, signal, onHeaders });
    });
  }

  readPage<T>(
    decodePage: (body: Uint8Array) => T,
    subpath: string,
    signal: AbortSignal | undefined,
    onHeaders: NodeRequest['onHeaders'],
  ): Promise<T> {
    return this.#sendAuthorized(this.nodes, signal, (authorization) => {
      const headers = { authorization, accept: COMPACT_PAGE_MEDIA_TYPE };
      return this.nodes.fetchValue(decodePage, { path: this.#getPath(subpath), headers, signal, onHeaders });
    });
  }

  readLedger<T>(codec: Codec<T>, path: string, signal: AbortSignal): Promise<T> {
    const { ledger } = this.network;
    return this.#sendAuthorized(ledger, signal, (authorization) =>
      ledger.fetchJson(codec, { path, headers: { authorization }, signal }),
    );
  }

  async #sendAuthorized<T>(
    nodes: NodeGroup,
    signal: AbortSignal | undefined,
    send: (authorization: string) => Promise<T>,
  ): Promise<T> {
    for (let attemptIndex = 0; ; attemptIndex++) {
      const authorization = await this.#getToken();
      try {
        return await send(authorization);
      } catch (error) {
        if (!(await this.#renewToken(error, authorization))) throw error;
        if (attemptIndex > 0) await nodes.backOff(attemptIndex, error as Error, signal);
      }
    }
  }

  /** Makes one attempt, which ends without a chunk if its token needed renewal. */
  async *streamChunks(
    subpath: string,
    signal: AbortSignal | undefined,
    splitter: StreamSplitter,
  ): AsyncGenerator<Uint8Array> {
    const authorization = await this.#getToken();
    try {
      yield* this.#streamNodes.streamChunks({
        path: this.#getPath(subpath),
        // A node sends lines for states, whatever is accepted.
        headers: { authorization, accept: FRAMES_MEDIA_TYPE },
        signal,
        idleTimeoutMillis: this.network.streamIdleMillis,
        getIdleTimeoutMillis: () =>
          this.network.topology.gateways.length > 0 ? splitter.timeoutMillis : Infinity,
        expectedMediaTypes: [FRAMES_MEDIA_TYPE, LINES_MEDIA_TYPE],
      });
    } catch (error) {
      if (!(await this.#renewToken(error, authorization))) throw error;
    }
  }

  /** Makes the next stream go to another gateway. Returns false if there is none. */
  skipStreamGateway(): boolean {
    const hasOther = this.network.topology.gateways.length > 1;
    if (hasOther) this.#streamNodes.skipNode();
    return hasOther;
  }

  /** Returns whether another token may succeed, since the clock was wrong or an outage outlasted the token. */
  async #renewToken(error: unknown, rejectedToken: string): Promise<boolean> {
    if (!hasErrorCode(error, 'unauthorized')) return false;
    if (error.body.zoneTime !== undefined) this.network.clock.setTime(error.body.zoneTime);
    return rejectedToken !== (await this.#getToken());
  }

  #getPath(subpath: string): string {
    const path = `/v1/channels/${this.address}${subpath}`;
    const { staleWatchtower } = this.access;
    if (!staleWatchtower) return path;
    return `${path}${path.includes('?') ? '&' : '?'}consistency=stale&watchtower=${staleWatchtower.index}`;
  }

  #getToken(): Promise<string> {
    const now = this.network.clock.getTime();
    if (!this.#token || Math.abs(now - this.#token.signedAt) > TOKEN_REUSE_MILLIS) {
      const request = {
        networkId: this.network.verifier.networkId,
        channel: this.address,
        expiresAt: BigInt(now + TOKEN_LIFETIME_MILLIS),
      };
      this.#token = {
        header: signReadRequest(this.access.key, request, this.access.delegation),
        signedAt: now,
      };
    }
    return this.#token.header;
  }
}
