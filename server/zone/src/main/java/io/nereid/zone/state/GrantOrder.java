package io.nereid.zone.state;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.PolicyOrder;

/** An input of a {@link Batch} that changes a channel's grants or policy. */
public sealed interface GrantOrder {
  Hash getNetworkId();

  Address getChannel();

  /** Returns what is signed. */
  Record getTerms();

  /** See {@link GrantChain#addTo}. */
  void addTo(SignatureBatch batch);

  default ApiError toSignatureError() {
    return ApiError.of(
        ErrorCode.BAD_SIGNATURE, "a signature of the order for " + getChannel() + " is invalid");
  }

  /** Returns whether it would now end a grant or replace a policy, if its signature is valid. */
  default boolean isUrgent(ZoneState state) {
    return GrantRules.isUrgent(state, this);
  }

  /** Logs a grant, unless the zone's channels already share {@code maxGrants}. */
  @Variant(1)
  record Register(GrantChain grants, int maxGrants) implements GrantOrder {
    @Override
    public Hash getNetworkId() {
      return grants.terms().networkId();
    }

    @Override
    public Address getChannel() {
      return grants.terms().channel();
    }

    @Override
    public Record getTerms() {
      return grants.terms();
    }

    @Override
    public void addTo(SignatureBatch batch) {
      grants.addTo(batch);
    }
  }

  @Variant(2)
  record Revoke(GrantRevocation revocation) implements GrantOrder {
    @Override
    public Hash getNetworkId() {
      return revocation.terms().networkId();
    }

    @Override
    public Address getChannel() {
      return revocation.terms().channel();
    }

    @Override
    public Record getTerms() {
      return revocation.terms();
    }

    @Override
    public void addTo(SignatureBatch batch) {
      revocation.addTo(batch);
    }
  }

  /** The leader has checked that the operator certifies the order's signer. */
  @Variant(3)
  record SetPolicy(PolicyOrder order) implements GrantOrder {
    @Override
    public Hash getNetworkId() {
      return order.terms().networkId();
    }

    @Override
    public Address getChannel() {
      return order.terms().channel();
    }

    @Override
    public Record getTerms() {
      return order.terms();
    }

    @Override
    public void addTo(SignatureBatch batch) {
      order.addTo(batch);
    }
  }

  /** Ends a key's reads and device grants. */
  @Variant(4)
  record RevokeKey(Revocation revocation) implements GrantOrder {
    @Override
    public Hash getNetworkId() {
      return revocation.terms().networkId();
    }

    @Override
    public Address getChannel() {
      return revocation.terms().channel();
    }

    @Override
    public Record getTerms() {
      return revocation.terms();
    }

    @Override
    public void addTo(SignatureBatch batch) {
      revocation.addTo(batch);
    }
  }
}
