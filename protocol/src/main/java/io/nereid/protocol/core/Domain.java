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
 * The type tag of each hashed or signed message. A message is its tag, the format version, then its
 * canonical encoding, so no message of one type is also a message of another.
 */
public enum Domain {
  GENESIS(0x01),
  TRANSFER(0x02),
  STATE(0x03),
  INITIAL_STATE(0x04),
  CREDIT_STATE(0x05),
  INITIAL_CREDIT_STATE(0x06),
  SALT(0x07),
  ADDRESS_CHECKSUM(0x08),
  BLOCK_HEADER(0x10),
  BOOKS(0x11),
  DEBIT_LEAF(0x12),
  CREDIT_LEAF(0x13),
  REFUSAL_LEAF(0x14),
  ENTRY_LEAF(0x15),
  MERKLE_NODE(0x16),
  TITLE_LEAF(0x17),
  TITLE_NODE(0x18),
  LEDGER_HEADER(0x20),
  LEDGER_SUMMARY(0x21),
  LEDGER_EVENTS(0x22),
  LEDGER_CLAIM(0x23),
  LEDGER_FRESHNESS(0x24),
  DEPOSIT_ORDER(0x25),
  EXIT_ORDER(0x26),
  OPERATOR_ORDER(0x27),
  READ_REQUEST(0x30),
  DELEGATION(0x31),
  INVOICE(0x32);

  public static final int FORMAT_VERSION = 1;

  private static final ThreadLocal<Hasher> HASHER = ThreadLocal.withInitial(Hasher::new);

  private final int tag;

  Domain(int tag) {
    this.tag = tag;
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
    int version = in.readByte();
    if (actualTag != tag || version != FORMAT_VERSION) {
      throw new MalformedException(
          "tag and version are "
              + actualTag
              + " and "
              + version
              + ", expected "
              + tag
              + " and "
              + FORMAT_VERSION);
    }
  }

  private Encoder writePrefix(Encoder out) {
    return out.writeByte(tag).writeByte(FORMAT_VERSION);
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
