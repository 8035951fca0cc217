package io.nereid.watchtower.history.log;

import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.watchtower.index.IndexKey;
import io.nereid.watchtower.index.IndexKey.Retention;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The keys of the history index. Thread-safe. */
public final class IndexKeys {
  /** What a key's entries mean. {@code tag} is stored, through the hash. */
  public enum Kind {
    /** By channel: sequence, to height and entry. */
    STATES(1),
    /** By channel: credit sequence, to height and entry. */
    CREDITS(2),
    /** By link: the last link sequence of a block's debits, to height. */
    LINK_DEBITS(3),
    /** By link: the last link sequence of a block's credits, to height. */
    LINK_CREDITS(4),
    /** By link: the last link sequence of a confirmation, to height and entry. */
    CONFIRMATIONS(5),
    /** By link and link sequence: present if that transfer was reclaimed. */
    RECLAIM(6),
    /** By zone: the last epoch that a checkpoint closes, to height. */
    CHECKPOINTS(7),
    /** By zone: height, to log position and the offset of the outline, or 0 without one. */
    BLOCKS(8),

    /** By zone and height: the log positions of later copies of a corrupt block. */
    REPLACEMENTS(10),
    /**
     * By zone, height and entry: the log positions of the retained evidence of an archived entry.
     */
    EVIDENCE(11),
    /** By zone: height, to the log position of the outline of an earlier release's block. */
    CONVERTED_OUTLINES(12),
    /** By link: the last link sequence that a notice of the ledger's deliveries covers. */
    DELIVERIES(20),
    /**
     * By channel, recipient and reference, as signed and canonical: sequence, to height and entry.
     */
    PAYMENTS(30),
    /** By channel and deposit id: credit sequence, to height and entry. */
    DEPOSITS(31),
    /** By channel and the id of the refunded payment: sequence, to height and entry. */
    REFUNDS(32),
    /** By transfer id alone: the zone, to the height and entry of its debit or refusal. */
    TRANSFERS(40),
    /** By channel and delegate: present if the owner has revoked it. */
    REVOCATIONS(33),
    /** By zone: the log positions of the revocations after its seal. */
    SEALED_REVOCATIONS(34),
    /** By channel: the log positions of its revocations after the seal, with a hash of the key. */
    CHANNEL_REVOCATIONS(35),
    /** By channel: present if all its delegates are revoked. */
    ALL_DELEGATES_REVOKED(36);

    final int tag;

    Kind(int tag) {
      this.tag = tag;
    }
  }

  private final long salt0;
  private final long salt1;

  IndexKeys(Hash salt) {
    this.salt0 = salt.word0();
    this.salt1 = salt.word1();
  }

  /** Returns the key of a channel's chain, or of its elements that have {@code reference}. */
  public IndexKey getChannelKey(Kind kind, Address channel, @Nullable String reference) {
    return createKey(
        reference == null ? getRetention(kind) : Retention.ARCHIVED,
        out -> {
          channel.key().value().writeTo(writePrefix(out, kind, channel.zone()));
          if (reference != null) {
            out.writeByte(1).writeRaw(reference.getBytes(StandardCharsets.UTF_8));
          }
        });
  }

  public IndexKey getPaymentKey(Address sender, Address recipient, String reference) {
    return createKey(
        getRetention(Kind.PAYMENTS),
        out -> {
          sender.key().value().writeTo(writePrefix(out, Kind.PAYMENTS, sender.zone()));
          recipient
              .key()
              .value()
              .writeTo(out)
              .writeInt(recipient.zone())
              .writeRaw(reference.getBytes(StandardCharsets.UTF_8));
        });
  }

  public IndexKey getSourceKey(Kind kind, Address channel, Hash sourceId) {
    return createKey(
        getRetention(kind),
        out ->
            sourceId.writeTo(
                channel.key().value().writeTo(writePrefix(out, kind, channel.zone()))));
  }

  public IndexKey getRevocationKey(Revocation.Terms terms) {
    return getSourceKey(Kind.REVOCATIONS, terms.channel(), terms.delegate().value());
  }

  /** It names no zone, so that one lookup searches all zones of the store. */
  public IndexKey getTransferKey(Hash id) {
    return createKey(
        getRetention(Kind.TRANSFERS), out -> id.writeTo(writePrefix(out, Kind.TRANSFERS, 0)));
  }

  public IndexKey getZoneKey(Kind kind, int zone, long... qualifiers) {
    return createKey(
        getRetention(kind),
        out -> {
          writePrefix(out, kind, zone);
          for (long qualifier : qualifiers) {
            out.writeLong(qualifier);
          }
        });
  }

  /** The number of keys of {@link Retention#LAST_IS_LOCAL} must not grow with the payments. */
  private static Retention getRetention(Kind kind) {
    return switch (kind) {
      case BLOCKS,
          CONVERTED_OUTLINES,
          REPLACEMENTS,
          EVIDENCE,
          SEALED_REVOCATIONS,
          CHANNEL_REVOCATIONS ->
          Retention.NONE;
      case PAYMENTS, DEPOSITS, REFUNDS, TRANSFERS -> Retention.ARCHIVED;
      case STATES,
          CREDITS,
          LINK_DEBITS,
          LINK_CREDITS,
          CONFIRMATIONS,
          DELIVERIES,
          RECLAIM,
          REVOCATIONS,
          ALL_DELEGATES_REVOKED,
          CHECKPOINTS ->
          Retention.LAST_IS_LOCAL;
    };
  }

  private static IndexKey createKey(Retention retention, Consumer<Encoder> writer) {
    return IndexKey.of(Domain.hashUntagged(writer), retention);
  }

  /** A key without a reference has at most 55 bytes, which is one SHA-256 block. */
  private Encoder writePrefix(Encoder out, Kind kind, int zone) {
    return out.writeLong(salt0).writeLong(salt1).writeByte(kind.tag).writeShort(zone);
  }
}
