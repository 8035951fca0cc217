package io.nereid.client.wallet;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.Limits;
import java.time.Duration;

/**
 * What a payee may charge while the payer is offline.
 *
 * @param grantee the key that signs the charges; usually that of {@code recipient}
 * @param label the mandate's name among those of {@code recipient}, who sees it
 */
public record MandateOptions(
    Address recipient, PublicKey grantee, Limits limits, Duration lifetime, String label) {
  public MandateOptions {
    GrantDraft.requireLifetime(lifetime, GrantDraft.MAX_LIFETIME);
    GrantDraft.requirePayee(recipient, grantee, label);
  }

  /** Creates the options of a mandate that the recipient's own key charges. */
  public MandateOptions(Address recipient, Limits limits, Duration lifetime, String label) {
    this(recipient, recipient.key(), limits, lifetime, label);
  }

  GrantDraft toDraft() {
    return new GrantDraft(Grant.Kind.MANDATE, grantee, recipient, limits, lifetime, label);
  }
}
