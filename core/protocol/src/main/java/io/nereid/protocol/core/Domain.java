package io.nereid.protocol.core;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.Consumer;

/**
 * The type tag and version of each hashed or signed message. A message is its tag, its version,
 * then its canonical encoding, so no message of one type is also a message of another.
 *
 * <p>Released hashes and signatures must verify for ever, so a constant never changes: a new layout
 * of a type is a new constant with the same tag and the next version.
 */
public enum Domain {
  GENESIS(0x01, 1),
  TRANSFER_V1(0x02, 1),
  TRANSFER_V2(0x02, 2),
  STATE(0x03, 1),
  STATE_V2(0x03, 2),
  INITIAL_STATE(0x04, 1),
  CREDIT_STATE(0x05, 1),
  INITIAL_CREDIT_STATE(0x06, 1),
  SALT(0x07, 1),
  ADDRESS_CHECKSUM(0x08, 1),
  HOME_KEY(0x09, 1),
  CANCELLATION(0x0a, 1),
  SPLIT(0x0b, 1),
  GRANT(0x0c, 1),
  GRANT_REVOCATION(0x0d, 1),
  POLICY_ORDER(0x0e, 1),
  BLOCK_HEADER(0x10, 1),
  BOOKS(0x11, 1),
  DEBIT_LEAF(0x12, 1),
  CREDIT_LEAF(0x13, 1),
  REFUSAL_LEAF(0x14, 1),
  ENTRY_LEAF(0x15, 1),
  MERKLE_NODE(0x16, 1),
  TITLE_LEAF(0x17, 1),
  TITLE_NODE(0x18, 1),
  PRIVATE_TITLE_NODE(0x18, 2),
  ZONE_STATE(0x68, 1),
  ZONE_STATE_V2(0x68, 2),
  CHANNEL_ROW(0x69, 1),
  REFUSAL_ROW(0x6a, 1),
  REPLICA_STATE(0x6b, 1),
  LATTICE_SUM(0x6c, 1),
  GRANT_ROW(0x6d, 1),
  OPENING_KEY(0x6e, 1),
  LEDGER_HEADER(0x20, 1),
  LEDGER_SUMMARY(0x21, 1),
  LEDGER_EVENTS(0x22, 1),
  LEDGER_CLAIM(0x23, 1),
  LEDGER_FRESHNESS(0x24, 1),
  DEPOSIT_ORDER(0x25, 1),
  EXIT_ORDER(0x26, 1),
  OPERATOR_ORDER(0x27, 1),
  DISPUTE_SUMMARY(0x40, 1),
  CLOSING_TOTALS(0x41, 1),
  ATTESTATION(0x42, 1),
  EXIT_ATTESTATION(0x43, 1),
  HEAD_ATTESTATION(0x44, 1),
  ABSENCE_ATTESTATION(0x45, 1),
  DEPOSIT_BATCH(0x50, 1),
  DATED_ORDER(0x51, 1),
  READ_REQUEST(0x30, 1),
  DELEGATION(0x31, 1),
  INVOICE(0x32, 1),
  INVOICE_V2(0x32, 2),
  REVOCATION(0x33, 1),
  SEARCH(0x34, 1),
  DRAW_REQUEST(0x35, 1),
  PREPARED_DRAW(0x36, 1),
  GRANT_QUERY(0x37, 1),
  ENDED_DRAW(0x38, 1),
  GRANT_STATUS(0x39, 1),

  TOPOLOGY(0x70, 1),
  SUPPORT_LOOKUP(0x71, 1),
  SERVICE_TOKEN(0x72, 1);

  private static final ThreadLocal<Hasher> HASHER = ThreadLocal.withInitial(Hasher::new);

  private final int tag;
  private final int version;

  Domain(int tag, int version) {
    this.tag = tag;
    this.version = version;
  }

  /** Returns the bytes that are signed or hashed for {@code value}. */
  public byte[] encode(Record value) {
    return Encoder.collectBytes(out -> writeMessage(out, value));
  }

  public Hash hash(Record value) {
    Hasher hasher = HASHER.get();
    return hasher.digest(writeMessage(hasher.input.reset(), value));
  }

  /** Hashes a message whose encoding {@code writer} appends. The writer must not hash. */
  public Hash hashWith(Consumer<Encoder> writer) {
    Hasher hasher = HASHER.get();
    writer.accept(writePrefix(hasher.input.reset()));
    return hasher.digest(hasher.input);
  }

  /** Returns the hash of {@code message}, which {@link #encode} produced. */
  public static Hash hashEncoded(byte[] message) {
    return HASHER.get().digest(message, message.length);
  }

  /** Returns the hash of what {@code writer} appends, without a tag: for local keys only. */
  public static Hash hashUntagged(Consumer<Encoder> writer) {
    Hasher hasher = HASHER.get();
    writer.accept(hasher.input.reset());
    return hasher.digest(hasher.input);
  }

  /** Consumes this domain's tag and version from {@code in}. */
  public void readPrefix(Decoder in) {
    int actualTag = in.readByte();
    int actualVersion = in.readByte();
    if (actualTag != tag || actualVersion != version) {
      throw new MalformedException(
          "tag and version are "
              + actualTag
              + " and "
              + actualVersion
              + ", expected "
              + tag
              + " and "
              + version);
    }
  }

  /** Returns whether this domain's tag and version are next in {@code in}. It consumes nothing. */
  public boolean isPrefixAt(Decoder in) {
    return in.peekShort() == (tag << 8 | version);
  }

  /** Appends this domain's tag and version to {@code out}. */
  public Encoder writePrefix(Encoder out) {
    return out.writeByte(tag).writeByte(version);
  }

  @SuppressWarnings("unchecked")
  private Encoder writeMessage(Encoder out, Record value) {
    Codec.of((Class<Record>) value.getClass()).write(writePrefix(out), value);
    return out;
  }

  private static final class Hasher {
    final Encoder input = new Encoder();
    private final byte[] output = new byte[Hash.BYTES];
    private final MessageDigest sha256;

    Hasher() {
      try {
        sha256 = MessageDigest.getInstance("SHA-256");
      } catch (NoSuchAlgorithmException e) {
        throw new AssertionError("every JDK has SHA-256", e);
      }
    }

    Hash digest(Encoder message) {
      return digest(message.getBuffer(), message.size());
    }

    Hash digest(byte[] message, int length) {
      sha256.update(message, 0, length);
      try {
        sha256.digest(output, 0, output.length);
      } catch (DigestException e) {
        throw new AssertionError("the output buffer holds a SHA-256 digest", e);
      }
      return Hash.read(new Decoder(output));
    }
  }
}
