// The development cluster's two demonstration accounts. Their keys are unencrypted in localStorage.
import { IndexedDbStore, type Nereid, SigningKey } from '@nereid/sdk';
import { PaymentTracker } from './payment-tracker.js';

export type Role = 'shopper' | 'shop';

const accounts = new Map<Role, Promise<PaymentTracker>>();

export const getStorageKey = ({ networkId }: Nereid, name: string) => `nereid:${networkId}:${name}`;

/** Opens an account once. It fails while another tab has it, and can then be retried. */
export function openAccount(client: Nereid, role: Role): Promise<PaymentTracker> {
  const account =
    accounts.get(role) ??
    openWallet(client, role).then(
      (wallet) => new PaymentTracker(wallet),
      (error: unknown) => {
        accounts.delete(role);
        throw error;
      },
    );
  accounts.set(role, account);
  return account;
}

/** Gives `role` a new key in an open zone. The old key stays in localStorage, since it can still exit. */
export function replaceAccount(client: Nereid, role: Role): void {
  const name = getStorageKey(client, role);
  localStorage.setItem(`${name}:replaced-${Date.now()}`, localStorage.getItem(name) ?? '');
  localStorage.removeItem(name);
  if (role === 'shop') localStorage.removeItem(getStorageKey(client, 'invoice'));
  location.reload();
}

async function openWallet(client: Nereid, role: Role) {
  const name = getStorageKey(client, role);
  // The shop is in the last zone, so that a checkout crosses zones.
  const chooseZone = (zones: number[]) => zones.at(role === 'shop' ? -1 : 0) ?? 0;
  let newKey: SigningKey | undefined;
  if (localStorage.getItem(name) === null) {
    const zone = chooseZone(await client.ledger.listOpenZones());
    if (localStorage.getItem(name) === null) {
      localStorage.setItem(`${name}:zone`, String(zone));
      newKey = SigningKey.generate();
      localStorage.setItem(name, newKey.exportSeed());
    }
  }
  const key = newKey ?? SigningKey.fromSeed(localStorage.getItem(name) ?? '');
  const zone = Number(localStorage.getItem(`${name}:zone`) ?? chooseZone([...client.genesis.zones.keys()]));
  return client.openWallet({ key, zone, store: await IndexedDbStore.open(key.publicKey) });
}
