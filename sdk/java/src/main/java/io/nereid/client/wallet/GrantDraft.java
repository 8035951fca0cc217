package io.nereid.client.wallet;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.Limits;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The terms of a grant that its caller chooses. The zone's list supplies the number and times. */
record GrantDraft(
    Grant.Kind kind,
    PublicKey grantee,
    @Nullable Address recipient,
    Limits limits,
    Duration lifetime,
    String label) {
  static final Duration MAX_LIFETIME = Duration.ofDays(36_500);

  static void requireLifetime(Duration lifetime, Duration max) {
    if (lifetime.compareTo(Duration.ofMillis(1)) < 0 || lifetime.compareTo(max) > 0) {
      throw new IllegalArgumentException(
          "lifetime is " + lifetime + ", expected 1 ms to " + max.toDays() + " days");
    }
  }

  static void requirePayee(Address recipient, PublicKey grantee, String label) {
    if (recipient.isLedgerAccount() || !recipient.key().isValid() || !grantee.isValid()) {
      throw new IllegalArgumentException(
          "recipient is %s and grantee is %s, expected a channel and valid keys"
              .formatted(recipient, grantee));
    }
    Grant.requireValidLabel(label);
    if (label.isEmpty()) {
      throw new IllegalArgumentException("label is empty, expected a name for the grant");
    }
  }

  /** Returns whether a call with this draft is a repeat of the one that made {@code listed}. */
  boolean isRepeatOf(Grant.Terms listed) {
    return listed.kind() == kind
        && (recipient == null
            ? listed.grantee().equals(grantee)
            : recipient.equals(listed.recipient()) && listed.label().equals(label));
  }

  String describeConflict() {
    return recipient == null
        ? "key " + grantee + " is a device with other terms; revoke it, and add a new key"
        : "%s '%s' for %s exists with other terms or another signer; use another label"
            .formatted(kind.name().toLowerCase(Locale.ROOT), label, recipient);
  }
}
