package io.nereid.client.wallet;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.Limits;
import java.time.Duration;

/**
 * What a payer reserves for a payee. Only the payee can release it before it expires.
 *
 * @param grantee the key that captures and voids; usually that of {@code recipient}
 * @param total in minor units
 * @param label the hold's name among those of {@code recipient}, who sees it
 */
public record HoldOptions(
    Address recipient, PublicKey grantee, long total, Duration lifetime, String label) {
  public HoldOptions {
    Ranges.requirePositive("total", total);
    GrantDraft.requireLifetime(lifetime, Duration.ofMillis(Grant.MAX_HOLD_MILLIS));
    GrantDraft.requirePayee(recipient, grantee, label);
  }

  /** Creates the options of a hold that the recipient's own key captures. */
  public HoldOptions(Address recipient, long total, Duration lifetime, String label) {
    this(recipient, recipient.key(), total, lifetime, label);
  }

  GrantDraft toDraft() {
    return new GrantDraft(
        Grant.Kind.HOLD, grantee, recipient, new Limits(total, total, 0), lifetime, label);
  }
}
