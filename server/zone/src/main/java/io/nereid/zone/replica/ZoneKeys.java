package io.nereid.zone.replica;

import org.jspecify.annotations.Nullable;

/**
 * The keys that a group replica holds. It asks again for a missing one, so none needs a restart.
 */
public interface ZoneKeys {
  @Nullable ReplicaKey findKey(int zone, int generation);
}
