import { Channel } from '../client/channel.js';
import { hasErrorCode } from '../client/http.js';
import type { Network } from '../client/network.js';
import { type Address, formatAddress } from '../encoding/address.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { signDelegation } from '../protocol/signing.js';
import { submitRevocation } from './revocation.js';

const NO_EXPIRY = 2n ** 63n - 1n;

/**
 * Shows that a channel's owner has begun its first payment. A wallet sets its own channel's flag before it
 * reads the others', so of two that start together, at least one sees the other.
 *
 * The flag is a revocation of the owner's key as a delegate (docs/protocol.md). Only the owner can sign it,
 * it is as durable as a payment, and no read by the owner uses a delegation.
 */
export class FirstPaymentFlag {
  readonly #channel: Address;

  constructor(
    private readonly network: Network,
    private readonly key: SigningKey,
    zone: number,
  ) {
    this.#channel = formatAddress(zone, key.publicKey);
  }

  set(signal: AbortSignal): Promise<void> {
    const { network, key } = this;
    return network.runCall({ signal }, (callSignal) =>
      submitRevocation(network, { key, channel: this.#channel, delegate: key.publicKey }, callSignal),
    );
  }

  isSet(signal: AbortSignal): Promise<boolean> {
    return this.#readAsDelegate(false, (channel) => channel.getView({ signal }).then(() => false));
  }

  /** Returns whether the channel has the flag or a payment, by its zone or by its watchtowers. */
  findFlagOrPayment(useWatchtowers: boolean, signal: AbortSignal): Promise<boolean> {
    // A gateway also serves evidence from the watchtowers, but only the zone serves the view.
    return this.#readAsDelegate(useWatchtowers, async (channel) =>
      useWatchtowers
        ? (await channel.getEvidence({ signal })).state !== undefined
        : (await channel.getView({ signal })).sequence > 0n,
    );
  }

  /** Returns true if the flag is set, and otherwise the result of `read`. */
  async #readAsDelegate(
    useWatchtowers: boolean,
    read: (channel: Channel) => Promise<boolean>,
  ): Promise<boolean> {
    const { network, key } = this;
    const delegation = await signDelegation(key, {
      networkId: network.verifier.networkId,
      channel: this.#channel,
      delegate: key.publicKey,
      expiresAt: NO_EXPIRY,
    });
    try {
      return await read(new Channel(network, { address: this.#channel, key, delegation, useWatchtowers }));
    } catch (error) {
      // A token that is rejected for its expiry has the same code, but with the zone's time.
      if (hasErrorCode(error, 'unauthorized') && error.body.zoneTime === undefined) return true;
      throw error;
    }
  }
}
