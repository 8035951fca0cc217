// The development cluster's two demonstration accounts. Their keys are unencrypted in localStorage.
import { IndexedDbStore, MemoryStore, type Nereid, SigningKey, type Wallet } from '@nereid/sdk';

let shopper: Promise<Wallet> | undefined;

/** Opens the wallet of zone 0 once. It fails while another tab has it, and can then be retried. */
export function openShopper(client: Nereid): Promise<Wallet> {
  const key = loadKey(client, 'shopper');
  shopper ??= IndexedDbStore.open(key.publicKey)
    .then((store) => client.openWallet({ key, zone: 0, store }))
    .catch((error: unknown) => {
      shopper = undefined;
      throw error;
    });
  return shopper;
}

/** The shop is in the last zone, so that a checkout crosses zones. It never pays, so it stores nothing. */
export function openShop(client: Nereid): Promise<Wallet> {
  return client.openWallet({
    key: loadKey(client, 'shop'),
    zone: client.genesis.zones.length - 1,
    store: new MemoryStore(),
  });
}

function loadKey({ networkId }: Nereid, role: string): SigningKey {
  const name = `nereid:${networkId}:${role}`;
  const seed = localStorage.getItem(name) ?? SigningKey.generate().exportSeed();
  localStorage.setItem(name, seed);
  return SigningKey.fromSeed(seed);
}
