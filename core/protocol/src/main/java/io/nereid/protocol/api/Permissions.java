package io.nereid.protocol.api;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.PublicKey;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * What the operator allows beyond plain payments. It is signed and spread with the topology.
 *
 * @param grantsEnabled whether zones accept the forms that earlier SDKs cannot verify
 */
public record Permissions(boolean grantsEnabled, List<ServiceKey> keys) {
  /** Those of an upgraded network, until its operator changes them. */
  public static final Permissions NONE = new Permissions(false, List.of());

  /** Those of a new network. */
  public static final Permissions INITIAL = new Permissions(true, List.of());

  /** What a key may do. Neither role can move money. */
  public enum Role {
    /** Signs and reads channels' policies. */
    COMPLIANCE,
    /** Reads every zone's released blocks. */
    FEED
  }

  /** A key of one of the operator's services. Its {@code name} is public. */
  public record ServiceKey(String name, Role role, PublicKey key) {
    public ServiceKey {
      if (!name.matches("[\\w.+-]{1,64}")) {
        throw new MalformedException(
            "name is '" + name + "', expected 1 to 64 ASCII letters, digits or any of _.+-");
      }
    }
  }

  public void requireRole(PublicKey key, Role role) {
    if (keys.stream().noneMatch(it -> it.role == role && it.key.equals(key))) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED,
          "the operator lists no " + role.name().toLowerCase(Locale.ROOT) + " key " + key);
    }
  }

  public Permissions withGrantsEnabled() {
    return new Permissions(true, keys);
  }

  public Permissions withoutKey(String name) {
    return new Permissions(
        grantsEnabled, keys.stream().filter(it -> !it.name.equals(name)).toList());
  }

  /** Replaces any earlier key of the same name. */
  public Permissions withKey(ServiceKey key) {
    return new Permissions(
        grantsEnabled, Stream.concat(withoutKey(key.name).keys.stream(), Stream.of(key)).toList());
  }
}
