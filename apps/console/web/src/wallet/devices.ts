// The devices that this browser has added to the shopper's wallet. Their keys are unencrypted in localStorage.
import {
  ApiError,
  type CallOptions,
  DeviceAuthorization,
  type DeviceParams,
  formatSeedPhrase,
  type Hex,
  IndexedDbStore,
  type Json,
  type Nereid,
  parseSeedPhrase,
  type PaymentKey,
  type PaymentStatus,
  SigningKey,
  type Wallet,
} from '@nereid/sdk';

interface StoredDevice {
  readonly publicKey: Hex;
  readonly label: string;
  readonly phrase: string;
  readonly authorization: Json;
}

export class LocalDevices {
  readonly #wallets = new Map<Hex, Promise<Wallet>>();
  /** A repeat after a lost answer uses the same key, and so adds no second device. */
  #nextKey: { key: SigningKey; terms: string } | undefined;

  constructor(
    private readonly client: Nereid,
    private readonly owner: Wallet,
  ) {}

  list(): StoredDevice[] {
    return JSON.parse(localStorage.getItem(this.#getStorageKey()) ?? '[]') as StoredDevice[];
  }

  async addDevice(params: Omit<DeviceParams, 'device'> & { label: string }): Promise<void> {
    const terms = Object.values(params).join();
    if (this.#nextKey?.terms !== terms) this.#nextKey = { key: SigningKey.generate(), terms };
    const { key } = this.#nextKey;
    const authorization = DeviceAuthorization.toJson(
      await this.owner.addDevice({ ...params, device: key.publicKey }),
    );
    const device = {
      publicKey: key.publicKey,
      label: params.label,
      phrase: formatSeedPhrase(key),
      authorization,
    };
    localStorage.setItem(this.#getStorageKey(), JSON.stringify([...this.list(), device]));
    this.#nextKey = undefined;
  }

  /** Returns the wallet of the device `publicKey`, or without one the owner's. */
  async openWallet(publicKey: Hex | undefined): Promise<Wallet> {
    const device = this.list().find((other) => other.publicKey === publicKey);
    if (!device) return this.owner;
    const wallet =
      this.#wallets.get(device.publicKey) ??
      IndexedDbStore.open(device.publicKey).then((store) =>
        this.client.openWallet({
          key: parseSeedPhrase(device.phrase),
          device: DeviceAuthorization.fromJson(device.authorization),
          store,
        }),
      );
    this.#wallets.set(device.publicKey, wallet);
    wallet.catch(() => this.#wallets.delete(device.publicKey));
    return wallet;
  }

  /** Only its signer knows a transfer in flight. Once that device has ended, the zone can sign none. */
  async getPayment(payment: PaymentKey & { device?: Hex }, options: CallOptions): Promise<PaymentStatus> {
    try {
      return await (await this.openWallet(payment.device)).getPayment(payment, options);
    } catch (error) {
      if (!isDeviceEnded(error)) throw error;
      return this.owner.getPayment(payment, options);
    }
  }

  #getStorageKey(): string {
    return `nereid:${this.owner.address}:devices`;
  }
}

/** A token that is rejected for its expiry has the same code, but with the zone's time. */
export const isDeviceEnded = (error: unknown) =>
  error instanceof ApiError && error.code === 'unauthorized' && error.body.zoneTime === undefined;
