// The development cluster's two demonstration accounts. Their keys are unencrypted in localStorage.
import {
  formatSeedPhrase,
  IndexedDbStore,
  MemoryStore,
  type Nereid,
  parseKeyFile,
  SigningKey,
  type Wallet,
} from '@nereid/sdk';
import { PaymentTracker } from './payment-tracker.js';

export type Role = 'shopper' | 'shop';

const accounts = new Map<Role, Promise<PaymentTracker>>();

export const getStorageKey = ({ networkId }: Nereid, name: string) => `nereid:${networkId}:${name}`;

/** Opens an account once. It fails while another tab has it, and can then be retried. */
export function openAccount(client: Nereid, role: Role): Promise<PaymentTracker> {
  const account =
    accounts.get(role) ??
    openWallet(client, role).then(
      (wallet) => new PaymentTracker(wallet, localStorage),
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
  if (localStorage.getItem(name) === null) {
    const zone = chooseZone(role, await client.ledger.listOpenZones());
    if (localStorage.getItem(name) === null) {
      localStorage.setItem(name, formatSeedPhrase(SigningKey.generate({ homeZone: zone })));
    }
  }
  const { key, zone } = await readAccount(client, role);
  return client.openWallet({ key, zone, store: await IndexedDbStore.open(key.publicKey) });
}

/** Opens the account of `role` for reading, if it exists. It needs no lock, so any tab can. */
export async function openReader(client: Nereid, role: Role): Promise<Wallet | undefined> {
  if (localStorage.getItem(getStorageKey(client, role)) === null) return undefined;
  return client.openWallet({ ...(await readAccount(client, role)), store: new MemoryStore() });
}

async function readAccount(client: Nereid, role: Role) {
  const name = getStorageKey(client, role);
  const { key } = await parseKeyFile(localStorage.getItem(name) ?? '');
  return {
    key,
    zone:
      key.homeZone ??
      Number(localStorage.getItem(`${name}:zone`) ?? chooseZone(role, [...client.genesis.zones.keys()])),
  };
}

/** The shop is in the last zone, so that a checkout crosses zones. */
const chooseZone = (role: Role, zones: number[]) => zones.at(role === 'shop' ? -1 : 0) ?? 0;
