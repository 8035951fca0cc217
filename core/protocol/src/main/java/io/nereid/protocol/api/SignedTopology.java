package io.nereid.protocol.api;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;

/** The body of {@code GET /v1/topology}: where the nodes run now, on the operator's authority. */
public record SignedTopology(Terms terms, Signature signature) {
  /**
   * What the operator's key signs.
   *
   * @param revision rises with each change; the topology that a network starts with has 0
   * @param json the {@code topology} of the operator's {@code client.json}
   */
  public record Terms(Hash networkId, long revision, String json) {
    public SignedTopology sign(SigningKey operatorKey) {
      return new SignedTopology(this, operatorKey.sign(Domain.TOPOLOGY, this));
    }
  }

  public void verify(Genesis genesis) {
    VerificationException.require(
        terms.networkId.equals(genesis.computeNetworkId())
            && genesis.operatorKey().verify(Domain.TOPOLOGY, terms, signature),
        "revision %d of the topology is not signed by this network's operator",
        terms.revision);
  }
}
