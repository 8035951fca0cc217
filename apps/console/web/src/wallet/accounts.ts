// The development cluster's demonstration accounts. Their keys are unencrypted in localStorage.
import {
  type Address,
  formatAddress,
  formatSeedPhrase,
  IndexedDbStore,
  MemoryStore,
  type Nereid,
  parseKeyFile,
  SigningKey,
  type Wallet,
} from '@nereid/sdk';
import { LocalDevices } from './devices.js';
import { PaymentTracker } from './payment-tracker.js';

export type Role = 'shopper' | 'shop' | 'platform';

export interface Account {
  readonly tracker: PaymentTracker;
  readonly devices: LocalDevices;
}

const accounts = new Map<Role, Promise<Account>>();

export const getStorageKey = ({ networkId }: Nereid, name: string) => `nereid:${networkId}:${name}`;

/** Opens an account once. It fails while another tab has it, and can then be retried. */
export function openAccount(client: Nereid, role: Role): Promise<Account> {
  const account =
    accounts.get(role) ??
    openWallet(client, role).then(
      (wallet) => {
        const devices = new LocalDevices(client, wallet);
        return { tracker: new PaymentTracker(wallet, localStorage, devices), devices };
      },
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

/** Returns the address of `role`, without opening its wallet. */
export async function getAddress(client: Nereid, role: Role): Promise<Address> {
  const { key, zone } = await readOrCreateAccount(client, role);
  return formatAddress(zone, key.publicKey);
}

async function openWallet(client: Nereid, role: Role) {
  const { key, zone } = await readOrCreateAccount(client, role);
  return client.openWallet({ key, zone, store: await IndexedDbStore.open(key.publicKey) });
}

async function readOrCreateAccount(client: Nereid, role: Role) {
  const name = getStorageKey(client, role);
  if (localStorage.getItem(name) === null) {
    const zone = chooseZone(role, await client.ledger.listOpenZones());
    if (localStorage.getItem(name) === null) {
      localStorage.setItem(name, formatSeedPhrase(SigningKey.generate({ homeZone: zone })));
    }
  }
  return readAccount(client, role);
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
