package io.nereid.client.wallet;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.GrantChain;
import java.util.List;
import java.util.random.RandomGenerator;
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

  /**
   * {@code first} is the plain transfer that the owner would sign in the first member's position.
   */
  List<Submission> signSplit(
      Split split, Transfer first, Totals priorTotals, RandomGenerator random) {
    return split.signMembers(
        grants == null
            ? first
            : first.withExtension(new Transfer.Extension(grants.terms().computeId(), null)),
        priorTotals,
        random,
        terms -> SignedTransfer.sign(terms, key, grants));
  }

  boolean isDevice() {
    return grants != null;
  }

  long getPaymentLimit() {
    return grants == null ? Long.MAX_VALUE : grants.terms().limits().paymentLimit();
  }
}
