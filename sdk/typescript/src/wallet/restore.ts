import { type CallOptions, ignoreTimeout, runWithDeadline } from '../client/deadline.js';
import { Ledger } from '../client/ledger.js';
import type { Network } from '../client/network.js';
import { mapConcurrently } from '../concurrency.js';
import { formatAddress, parseAddress } from '../encoding/address.js';
import { InputError } from '../errors.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { parseEvidenceFile } from './evidence-file.js';
import { KeyChannels, WATCHTOWER_TIMEOUT_MILLIS } from './key-channels.js';
import type { WalletStore } from './store.js';
import { Wallet } from './wallet.js';

/** Many silent zones must not use up the timeout of a restore whose zone is known. */
const OPTIONAL_SEARCH_MILLIS = 18_000;

export interface RestoreOptions {
  readonly key: SigningKey;
  readonly store: WalletStore;
  /** Needed only if the key has several channels in use, or none yet. */
  readonly zone?: number;
  /** The content of an evidence file, which allows an exit if the zone and its watchtowers are lost. */
  readonly evidence?: string;
}

/** Opens a wallet from its key. Unless its home channel is open, it asks every zone's watchtowers for its channels. */
export async function restoreWallet(
  network: Network,
  { key, store, zone: givenZone, evidence }: RestoreOptions,
  options: CallOptions,
): Promise<Wallet> {
  const { zone, earlierZones } = await network
    .runCall(options, async (signal) => {
      const tryWithin = <T>(timeoutMillis: number, read: (signal: AbortSignal) => Promise<T>) =>
        ignoreTimeout(runWithDeadline({ signal }, timeoutMillis, read), signal);
      const knownZone =
        givenZone ??
        (evidence === undefined ? undefined : parseAddress(parseEvidenceFile(evidence).address).zone);
      const { homeZone } = key;
      if (
        homeZone !== undefined &&
        (knownZone === undefined
          ? !(await isChannelClosed(network, key, homeZone, signal))
          : knownZone === homeZone)
      )
        return { zone: homeZone, earlierZones: undefined };
      const listedZones = await tryWithin(WATCHTOWER_TIMEOUT_MILLIS, (readSignal) =>
        network.topology.fetchZones(readSignal),
      );
      const zones = listedZones ?? network.topology.listKnownZones();
      const checkZones = (readSignal: AbortSignal) =>
        new KeyChannels(network, key).checkZones(zones, readSignal);
      const hasChannel =
        knownZone === undefined
          ? await findChannels(network, key, zones, signal)
          : ((await tryWithin(OPTIONAL_SEARCH_MILLIS, checkZones)) ?? []);
      const usedZones = zones.filter((zone) => hasChannel[zone]);
      const silentZones = zones.filter((zone) => hasChannel[zone] === undefined);
      const zone = knownZone ?? (await chooseZone(network, key, usedZones, { signal }));
      if (zone === undefined) {
        const note = silentZones.length > 0 ? `; zones ${silentZones.join(', ')} did not answer` : '';
        throw new InputError(`${key.publicKey} has no channel in any zone${note}`, 'key');
      }
      if (hasChannel[zone] === false && usedZones.length > 0 && evidence === undefined)
        throw new InputError(
          `the key has no channel in zone ${zone}, but in ${usedZones.join(', ')}`,
          'zone',
        );
      // The first payment searches again if a zone was silent, or may be missing from `zones`.
      const isComplete = listedZones && silentZones.every((other) => other === zone);
      if (!isComplete) return { zone, earlierZones: undefined };
      const otherZones = usedZones.filter((other) => other !== zone);
      return {
        zone,
        earlierZones: await new KeyChannels(network, key).omitUnusedChannels(otherZones, true, signal),
      };
    })
    .catch(async (error: unknown) => {
      await store.close?.();
      throw error;
    });
  const wallet = await Wallet.open(network, { key, zone, store }, earlierZones);
  try {
    if (evidence !== undefined) await wallet.importEvidence(evidence);
    await Wallet.restore(wallet, options);
    return wallet;
  } catch (error) {
    await wallet.close();
    throw error;
  }
}

/** Returns whether the key's channel in `zone` has an exit, or the zone is sealed. Without an answer, it is false. */
async function isChannelClosed(
  network: Network,
  key: SigningKey,
  zone: number,
  signal: AbortSignal,
): Promise<boolean> {
  await network.topology.requireZone(zone, 'key', signal);
  const { phase } = await new KeyChannels(network, key).readStanding(zone, false, signal);
  if (phase !== 'silent') return phase !== 'open';
  const options = { signal, timeoutMillis: WATCHTOWER_TIMEOUT_MILLIS };
  return (
    network.isKnownSealed(zone) ||
    (await ignoreTimeout(listZonesWithoutExit(network, key, [zone], options), signal))?.length === 0
  );
}

/** Like `checkZones`, but waits for the silent zones if the key has left every channel that it finds. */
async function findChannels(
  network: Network,
  key: SigningKey,
  zones: readonly number[],
  signal: AbortSignal,
): Promise<(boolean | undefined)[]> {
  const keyChannels = new KeyChannels(network, key);
  const hasChannel = await keyChannels.checkZones(zones, signal);
  for (;;) {
    const silentZones = zones.filter((zone) => hasChannel[zone] === undefined);
    const usedZones = zones.filter((zone) => hasChannel[zone]);
    if (silentZones.length === 0 || usedZones.length === 0) return hasChannel;
    if ((await listZonesWithoutExit(network, key, usedZones, { signal })).length > 0) return hasChannel;
    const search = await keyChannels.searchZones(silentZones, signal);
    for (const zone of silentZones)
      if (!search.unknownZones.includes(zone)) hasChannel[zone] = search.usedZones.includes(zone);
  }
}

async function listZonesWithoutExit(
  network: Network,
  key: SigningKey,
  zones: readonly number[],
  options: CallOptions,
): Promise<number[]> {
  const exits = await mapConcurrently(zones, (zone) =>
    new Ledger(network).findExit(formatAddress(zone, key.publicKey), options),
  );
  return zones.filter((_, index) => !exits[index]);
}

/** After a move, the channel in use is the one without an exit. */
async function chooseZone(
  network: Network,
  key: SigningKey,
  usedZones: readonly number[],
  options: CallOptions,
): Promise<number | undefined> {
  if (usedZones.length <= 1) return usedZones[0];
  const [zone, ...otherZones] = await listZonesWithoutExit(network, key, usedZones, options);
  if (zone !== undefined && otherZones.length === 0) return zone;
  throw new InputError(`the key has channels in zones ${usedZones.join(', ')}; choose one`, 'zone');
}
