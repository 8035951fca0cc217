package io.nereid.protocol.ledger;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;

/** What the operator's key signs. No action takes effect twice. */
public record OperatorOrder(Hash networkId, int zone, Action action) {
  /** What to do to the zone. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  public sealed interface Action {}

  /** Stops the key, so that the watchtowers' heads become final, and starts the seal countdown. */
  @Variant(1)
  @JsonTypeName("retire_key")
  public record RetireKey(int generation) implements Action {}

  /**
   * Registers the successor of a retired key, which stops the countdown that retirement started.
   */
  @Variant(2)
  @JsonTypeName("register_key")
  public record RegisterKey(int generation, PublicKey key, long cutHeight, Hash cutHash)
      implements Action {}

  /** Moves {@code amount} from the operator's ledger account to the zone's bond. */
  @Variant(3)
  @JsonTypeName("top_up_bond")
  public record TopUpBond(long amount, Hash nonce) implements Action {
    public TopUpBond {
      Ranges.requirePositive("amount", amount);
    }
  }

  /** Gives {@code slot} a key of a higher generation, which revokes the slot's earlier key. */
  @Variant(4)
  @JsonTypeName("register_watchtower")
  public record RegisterWatchtower(int slot, int generation, PublicKey key) implements Action {
    public RegisterWatchtower {
      Ranges.require("slot", slot, 0, WatchtowerSlot.SLOTS_PER_ZONE - 1);
      Ranges.requirePositive("generation", generation);
    }
  }

  /** Revokes the slot's key, and lets a restarted watchtower attest without that slot's blocks. */
  @Variant(5)
  @JsonTypeName("declare_slot_lost")
  public record DeclareSlotLost(int slot, int generation) implements Action {
    public DeclareSlotLost {
      Ranges.require("slot", slot, 0, WatchtowerSlot.SLOTS_PER_ZONE - 1);
    }
  }

  /** Registers the next zone, and moves its {@code bond} from the operator's ledger account. */
  @Variant(20)
  @JsonTypeName("add_zone")
  public record AddZone(PublicKey key, long bond) implements Action {
    public AddZone {
      Ranges.requirePositive("bond", bond);
    }
  }

  public Claim.Operator sign(SigningKey key) {
    return new Claim.Operator(this, key.sign(Domain.OPERATOR_ORDER, this));
  }

  public Claim.Expiring signExpiring(SigningKey key, long signedAt) {
    Signature signature = new DatedOrder(Domain.OPERATOR_ORDER.hash(this), signedAt).sign(key);
    return new Claim.Expiring(signedAt, new Claim.Operator(this, signature));
  }
}
