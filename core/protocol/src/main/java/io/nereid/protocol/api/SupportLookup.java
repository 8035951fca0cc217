package io.nereid.protocol.api;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.StateRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/support/lookups}, signed with a support key. */
public record SupportLookup(Terms terms, Signature signature) {
  /** What the support key signs. It signs nothing else, so it cannot move money. */
  public record Terms(Hash networkId, PublicKey key, long expiresAt, Query query) {
    public SupportLookup sign(SigningKey supportKey) {
      return new SupportLookup(this, supportKey.sign(Domain.SUPPORT_LOOKUP, this));
    }
  }

  /** What to find. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  public sealed interface Query {}

  /** The debit or the refusal of a transfer, in any zone of the watchtower. */
  @Variant(1)
  @JsonTypeName("transfer")
  public record ByTransfer(Hash id) implements Query {}

  /** A channel's latest elements, or its first ones with {@code reference}. */
  @Variant(2)
  @JsonTypeName("channel")
  public record ByChannel(Address channel, @Nullable String reference) implements Query {
    public ByChannel {
      if (reference != null) {
        Transfer.requireValidReference(reference);
      }
    }
  }

  /** A channel's latest elements up to the state and the credit with these sequences. */
  @Variant(3)
  @JsonTypeName("channel_page")
  public record ByChannelPage(Address channel, long sequence, long creditSequence)
      implements Query {
    public ByChannelPage {
      Ranges.require("sequence", sequence, 0, StatePage.MAX_SEQUENCE);
      Ranges.require("credit_sequence", creditSequence, 0, StatePage.MAX_SEQUENCE);
    }
  }

  /**
   * What a watchtower found.
   *
   * @param heads the latest elements, for a channel
   * @param hasMore whether a chain may have further matches
   * @param checkedZones for a transfer that was not found, the zones that are known to lack it
   */
  public record Answer(
      @Nullable ChannelEvidence heads,
      List<StateRecord> states,
      List<CreditRecord> credits,
      boolean hasMore,
      @Nullable Refusal refusal,
      List<Integer> checkedZones) {}

  /** A zone's promise never to sign the transfer. */
  public record Refusal(RefusalReason reason, Inclusion inclusion) {}
}
