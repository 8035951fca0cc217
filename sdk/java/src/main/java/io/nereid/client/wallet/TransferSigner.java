package io.nereid.client.wallet;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.GrantChain;
import org.jspecify.annotations.Nullable;

/** Signs a wallet's transfers: with the owner's key, or with a device's under {@code grants}. */
record TransferSigner(SigningKey key, @Nullable GrantChain grants) {
  /** {@code plain} is what the owner would sign. */
  Submission signTransfer(Transfer plain, StateOpening opening) {
    Transfer terms =
        grants == null
            ? plain
            : plain
                .withExtension(new Transfer.Extension(grants.terms().computeId(), null))
                .withOpening(opening);
    return new Submission(SignedTransfer.sign(terms, key, grants), opening);
  }

  boolean isDevice() {
    return grants != null;
  }

  long getPaymentLimit() {
    return grants == null ? Long.MAX_VALUE : grants.terms().limits().paymentLimit();
  }
}
