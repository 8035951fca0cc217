import { struct, type ValueOf } from '../encoding/codec.js';
import { u64 } from '../encoding/primitives.js';

/** A drift of 100 ppm then stays below the 10 s by which an expiry may be too late. */
const MAX_AGE_MILLIS = 86_400_000;
const MAX_DISAGREEMENT_MILLIS = 2000;

/** A time that the zone has reported, and the device's uptime then (journal/home-zone.md). */
export const ZoneTimeSample = struct({ zoneTime: u64, uptimeMillis: u64 });
export type ZoneTimeSample = ValueOf<typeof ZoneTimeSample>;

/**
 * Returns the zone's time if the sample's projection and the wall clock agree on it. A reboot or a step of
 * the wall clock affects only one of them.
 */
export function estimateZoneTime(
  sample: ZoneTimeSample,
  uptimeMillis: number,
  wallTime: number,
): number | undefined {
  const ageMillis = uptimeMillis - Number(sample.uptimeMillis);
  const projected = Number(sample.zoneTime) + ageMillis;
  const isUsable =
    ageMillis >= 0 &&
    ageMillis <= MAX_AGE_MILLIS &&
    Math.abs(projected - wallTime) <= MAX_DISAGREEMENT_MILLIS;
  return isUsable ? Math.min(projected, wallTime) : undefined;
}
