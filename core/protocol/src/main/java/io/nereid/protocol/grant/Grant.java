package io.nereid.protocol.grant;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A permission for another key to sign a channel's transfers. It counts once its zone logs it. */
public record Grant(Terms terms, Signature signature) {
  public static final int MAX_LABEL_BYTES = 64;
  public static final long MAX_HOLD_MILLIS = 30L * 24 * 3_600_000;

  /** Append-only: the binary encoding uses the ordinal. */
  public enum Kind {
    /** Pays any recipient, and signs mandates and holds. */
    DEVICE,
    /** Lets a payee draw payments. */
    MANDATE,
    /** Like a mandate, and reserves its {@code period_limit}, which is its total. */
    HOLD
  }

  /**
   * What the owner or a device signs. Times are the zone's, in Unix milliseconds.
   *
   * @param number the channel's next grant number, from 1, so that an ended grant cannot return
   * @param recipient the only payee; absent for a device
   * @param deviceId the device grant whose grantee signs these terms; absent if the owner does
   * @param deadline the last time at which the zone may log it
   * @param startsAt the first time at which it pays, and the start of its first period
   * @param expiresAt the last time at which it pays
   * @param label a name for it, which its payees see; may be empty
   */
  public record Terms(
      Hash networkId,
      Address channel,
      long number,
      Kind kind,
      PublicKey grantee,
      @Nullable Address recipient,
      @Nullable Hash deviceId,
      long deadline,
      long startsAt,
      long expiresAt,
      Limits limits,
      String label) {
    public Terms {
      Ranges.requirePositive("number", number);
      Ranges.requireNonNegative("deadline", deadline);
      Ranges.require("starts_at", startsAt, 0, expiresAt);
      requireValidLabel(label);
    }

    public Hash computeId() {
      return Domain.GRANT.hash(this);
    }

    public Grant sign(SigningKey key) {
      return new Grant(this, key.sign(Domain.GRANT, this));
    }
  }

  public static void requireValidLabel(String label) {
    byte[] utf8 = label.getBytes(StandardCharsets.UTF_8);
    Ranges.require("label length", utf8.length, 0, MAX_LABEL_BYTES);
    if (!new String(utf8, StandardCharsets.UTF_8).equals(label)) {
      throw new MalformedException("label '" + label + "' has an unpaired surrogate");
    }
  }
}
