import { parseAddress } from '../encoding/address.js';
import type { Transfer } from '../protocol/channel-types.js';
import type { Draw } from '../protocol/draw-types.js';

export type DrawKey = Pick<Transfer, 'sender' | 'recipient' | 'reference'>;

const formatKey = ({ sender, recipient, reference }: DrawKey): string => sender + recipient + reference;

/** The draws that a payee has signed and that have no outcome yet, at most one for each payment. */
export class StoredDraws {
  readonly #drawsByKey = new Map<string, Draw>();
  readonly #blockTimesByZone = new Map<number, bigint>();

  /** Omits the expired draws. Such a one is paid or void, and the zone's search tells which. */
  list(): Draw[] {
    for (const [key, { transfer }] of this.#drawsByKey) {
      const blockTime = this.#blockTimesByZone.get(parseAddress(transfer.terms.sender).zone) ?? 0n;
      if (transfer.terms.expiresAt < blockTime) this.#drawsByKey.delete(key);
    }
    return [...this.#drawsByKey.values()];
  }

  find(key: DrawKey): Draw | undefined {
    return this.#drawsByKey.get(formatKey(key));
  }

  /** `blockTime` is a time that the payer's zone has signed. */
  put(draw: Draw, blockTime = 0n): void {
    const { zone } = parseAddress(draw.transfer.terms.sender);
    if (blockTime > (this.#blockTimesByZone.get(zone) ?? 0n)) this.#blockTimesByZone.set(zone, blockTime);
    this.#drawsByKey.set(formatKey(draw.transfer.terms), draw);
  }

  remove(key: DrawKey): void {
    this.#drawsByKey.delete(formatKey(key));
  }
}
