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

  async isSet(signal: AbortSignal): Promise<boolean> {
    const { network, key } = this;
    const delegation = await signDelegation(key, {
      networkId: network.verifier.networkId,
      channel: this.#channel,
      delegate: key.publicKey,
      expiresAt: NO_EXPIRY,
    });
    try {
      await new Channel(network, { address: this.#channel, key, delegation }).getView({ signal });
      return false;
    } catch (error) {
      // A token that is rejected for its expiry has the same code, but with the zone's time.
      if (hasErrorCode(error, 'unauthorized') && error.body.zoneTime === undefined) return true;
      throw error;
    }
  }
}
