import { type Address, parseAddress } from '../encoding/address.js';
import { type Codec, decodeVersioned } from '../encoding/codec.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { type Delegation, signReadRequest } from '../protocol/signing.js';
import type { Network } from './network.js';
import { BINARY_MEDIA_TYPE, hasErrorCode, type NodeGroup } from './node-group.js';

/** Half of the 10 minutes that nodes allow, so that the local clock may be off in either direction. */
const TOKEN_LIFETIME_MILLIS = 300_000;
const TOKEN_REUSE_MILLIS = 30_000;
/** Three keep-alive intervals. */
const STREAM_IDLE_TIMEOUT_MILLIS = 15_000;

export interface ChannelAccess {
  readonly address: Address;
  readonly key: SigningKey;
  readonly delegation?: Delegation;
  readonly useWatchtowers?: boolean;
}

/** Makes the authorized requests for one channel. It verifies nothing. */
export class ChannelEndpoint {
  readonly address: Address;
  readonly nodes: NodeGroup;
  #token: { header: Promise<string>; signedAt: number } | undefined;

  constructor(
    readonly network: Network,
    private readonly access: ChannelAccess,
  ) {
    const { address, zone } = parseAddress(access.address);
    this.address = address;
    this.nodes = network.getZone(zone)[access.useWatchtowers ? 'watchtowers' : 'replicas'];
  }

  async read<T>(codec: Codec<T>, subpath: string, signal: AbortSignal | undefined): Promise<T> {
    for (;;) {
      const headers = { authorization: await this.#getToken(), accept: BINARY_MEDIA_TYPE };
      try {
        return decodeVersioned(
          codec,
          await this.nodes.fetchBytes({ path: this.#getPath(subpath), headers, signal }),
        );
      } catch (error) {
        // A long outage can outlast the token.
        const isRenewed =
          hasErrorCode(error, 'unauthorized') && headers.authorization !== (await this.#getToken());
        if (!isRenewed) throw error;
      }
    }
  }

  /** Makes one attempt. */
  async *streamChunks(subpath: string, signal: AbortSignal | undefined): AsyncGenerator<Uint8Array> {
    const headers = { authorization: await this.#getToken() };
    yield* this.nodes.streamChunks({
      path: this.#getPath(subpath),
      headers,
      signal,
      idleTimeoutMillis: STREAM_IDLE_TIMEOUT_MILLIS,
    });
  }

  #getPath(subpath: string): string {
    return `/v1/channels/${this.address}${subpath}`;
  }

  #getToken(): Promise<string> {
    const now = Date.now();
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
