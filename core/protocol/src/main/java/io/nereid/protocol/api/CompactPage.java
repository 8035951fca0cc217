package io.nereid.protocol.api;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The compact encoding of a page, which docs/protocol.md defines. It rewrites the canonical one
 * field by field: a header or hash that the page repeats becomes a reference, and an integer loses
 * its leading zeros. Only whole values are shared, so the length reveals nothing about a partly
 * guessed secret, as that of a general compressor would.
 */
public final class CompactPage<P> {
  public static final String CONTENT_TYPE = "application/vnd.nereid.page";

  public static final CompactPage<StatePage> STATES =
      new CompactPage<>(StatePage.class, Transcoder::copyStateRecord);
  public static final CompactPage<CreditPage> CREDITS =
      new CompactPage<>(CreditPage.class, Transcoder::copyCreditRecord);

  /** The first byte. A canonical page starts with 1, so a client needs no header to tell. */
  private static final int VERSION = 2;

  private static final int SIGNED_HEADER_BYTES = 236;

  private final Class<P> type;
  private final Consumer<Transcoder> recordCopier;

  private CompactPage(Class<P> type, Consumer<Transcoder> recordCopier) {
    this.type = type;
    this.recordCopier = recordCopier;
  }

  public byte[] encode(P page) {
    return compress(Codec.of(type).encode(page));
  }

  /** Returns the compact form of a page's canonical encoding, which has no version. */
  public byte[] compress(byte[] canonical) {
    return Encoder.collectBytes(
        out -> new Compressor(canonical, out.writeByte(VERSION)).copyPage(recordCopier));
  }

  public P decode(byte[] compact) {
    Decoder in = new Decoder(compact);
    Ranges.require("format version", in.readByte(), VERSION, VERSION);
    return Codec.of(type)
        .decode(Encoder.collectBytes(out -> new Expander(in, out).copyPage(recordCopier)));
  }

  /** Walks the fields of a page in either direction. The canonical decoder checks their values. */
  private abstract static class Transcoder {
    final Decoder in;
    final Encoder out;

    Transcoder(Decoder in, Encoder out) {
      this.in = in;
      this.out = out;
    }

    /** Copies an integer whose canonical form has {@code width} bytes, and returns its low bits. */
    abstract int copyInteger(int width);

    /** Copies a value of {@code length} canonical bytes, with {@code copier} if it is new. */
    abstract void shareValue(int length, Runnable copier);

    void copyPage(Consumer<Transcoder> recordCopier) {
      for (int count = copyInteger(Integer.BYTES); count > 0; count--) {
        recordCopier.accept(this);
      }
      copyInteger(Long.BYTES); // head_sequence
      in.requireEnd();
    }

    void copyStateRecord() {
      copyDebit();
      copyTotalsAndSalt();
      copyBytes(1); // status
      if (copyPresence()) {
        shareHash(); // credit_state_hash
        copyInclusion();
      }
    }

    void copyCreditRecord() {
      copyAddress();
      shareHash(); // source_id
      copyIntegers(2, Long.BYTES); // amount, credit_sequence
      shareHash(); // prior_credit_hash
      copyInteger(Long.BYTES); // state_sequence
      copyTotalsAndSalt();
      copyInclusion();
      copyBytes(1); // source
      if (copyPresence()) {
        copyDebit();
      }
    }

    private void copyDebit() {
      boolean isExtended = Transfer.isExtendedAt(in);
      copyBytes(2); // The transfer's tag and version.
      shareHash(); // network_id
      copyAddress();
      copyAddress();
      copyIntegers(2, Long.BYTES); // amount, sequence
      shareHash(); // prior_state_hash
      shareHash(); // next_state_hash
      copyInteger(Long.BYTES); // expires_at
      copyBytes(copyInteger(Integer.BYTES)); // reference
      boolean hasGrants = isExtended && copyExtension();
      copyBytes(Signature.BYTES);
      if (hasGrants) {
        int length = copyInteger(Integer.BYTES);
        shareValue(length, () -> copyBytes(length));
      }
      copyInteger(Long.BYTES); // link_sequence
      copyInclusion();
    }

    /** Returns whether {@code grant_id} is present. */
    private boolean copyExtension() {
      boolean hasGrantId = copyPresence();
      if (hasGrantId) {
        shareHash();
      }
      if (copyPresence()) {
        copyIntegers(2, Integer.BYTES); // index, count
        shareHash();
      }
      return hasGrantId;
    }

    private void copyTotalsAndSalt() {
      copyIntegers(3, 2 * Long.BYTES);
      shareHash();
    }

    private void copyInclusion() {
      shareValue(SIGNED_HEADER_BYTES, this::copySignedHeader);
      copyInteger(Integer.BYTES); // index
      int pathLength = copyInteger(Integer.BYTES);
      Ranges.require("path length", pathLength, 0, Integer.SIZE);
      for (int i = 0; i < pathLength; i++) {
        shareHash();
      }
    }

    private void copySignedHeader() {
      shareHash(); // network_id
      copyIntegers(2, Integer.BYTES); // zone, generation
      copyInteger(Long.BYTES); // height
      shareHash(); // prior_hash
      copyIntegers(3, Long.BYTES); // epoch, ledger_height, time
      copyInteger(Integer.BYTES); // entry_count
      shareHash(); // entries_root
      shareHash(); // books_hash
      copyBytes(Signature.BYTES);
    }

    private void copyAddress() {
      copyBytes(Short.BYTES);
      shareHash();
    }

    private void shareHash() {
      shareValue(Hash.BYTES, () -> copyBytes(Hash.BYTES));
    }

    private void copyIntegers(int count, int width) {
      for (int i = 0; i < count; i++) {
        copyInteger(width);
      }
    }

    private boolean copyPresence() {
      boolean isPresent = in.readBoolean();
      out.writeBoolean(isPresent);
      return isPresent;
    }

    void copyBytes(int length) {
      out.writeRaw(in.readRaw(length));
    }

    /** Copies {@code length} bytes of an integer, and returns its low bits. */
    final int copyDigits(int length) {
      int value = 0;
      for (int i = 0; i < length; i++) {
        int digit = in.readByte();
        out.writeByte(digit);
        value = value << Byte.SIZE | digit;
      }
      return value;
    }
  }

  /** A range of a canonical page. It is comparable, which bounds the cost of collisions. */
  private static final class SharedValue implements Comparable<SharedValue> {
    private final byte[] page;
    private final int start;
    private final int end;
    private final int hash;

    SharedValue(byte[] page, int start, int end) {
      this.page = page;
      this.start = start;
      this.end = end;
      // A hash, a key and a signed header each end with random bytes.
      this.hash =
          end - start < Integer.BYTES ? 0 : ByteBuffer.wrap(page).getInt(end - Integer.BYTES);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof SharedValue value && compareTo(value) == 0;
    }

    @Override
    public int compareTo(SharedValue other) {
      return Arrays.compare(page, start, end, other.page, other.start, other.end);
    }
  }

  private static final class Compressor extends Transcoder {
    /** Holds the values of one record without growing. */
    private static final int INITIAL_CAPACITY = 64;

    private final byte[] canonical;

    /** The numbers of the values so far. */
    private final Map<SharedValue, Integer> numbers = new HashMap<>(INITIAL_CAPACITY);

    Compressor(byte[] canonical, Encoder out) {
      super(new Decoder(canonical), out);
      this.canonical = canonical;
    }

    @Override
    void copyBytes(int length) {
      out.writeRaw(canonical, in.skip(length), length);
    }

    @Override
    int copyInteger(int width) {
      int length = width;
      for (; length > 0 && in.peekByte() == 0; length--) {
        in.skip(1);
      }
      out.writeByte(length);
      return copyDigits(length);
    }

    @Override
    void shareValue(int length, Runnable copier) {
      SharedValue value =
          new SharedValue(
              canonical, in.position(), in.position() + Math.min(length, in.remaining()));
      int number = numbers.getOrDefault(value, 0);
      int digitCount = (Integer.SIZE - Integer.numberOfLeadingZeros(number) + 7) / Byte.SIZE;
      out.writeByte(digitCount);
      for (int i = digitCount - 1; i >= 0; i--) {
        out.writeByte(number >>> (i * Byte.SIZE));
      }
      if (number == 0) {
        copier.run();
        numbers.put(value, numbers.size() + 1);
      } else {
        in.skip(length);
      }
    }
  }

  private static final class Expander extends Transcoder {
    private final List<Bytes> values = new ArrayList<>();

    Expander(Decoder in, Encoder out) {
      super(in, out);
    }

    @Override
    int copyInteger(int width) {
      int length = readIntegerLength(width);
      for (int i = length; i < width; i++) {
        out.writeByte(0);
      }
      return copyDigits(length);
    }

    @Override
    void shareValue(int length, Runnable copier) {
      long number = 0;
      for (int count = readIntegerLength(Integer.BYTES); count > 0; count--) {
        number = number << Byte.SIZE | in.readByte();
      }
      if (number == 0) {
        int start = out.size();
        copier.run();
        values.add(new Bytes(Arrays.copyOfRange(out.getBuffer(), start, out.size())));
      } else if (number > values.size() || values.get((int) number - 1).size() != length) {
        throw new MalformedException(
            "reference is " + number + ", expected an earlier value of " + length + " bytes");
      } else {
        out.writeRaw(values.get((int) number - 1).array());
      }
    }

    private int readIntegerLength(int width) {
      int length = in.readByte();
      Ranges.require("integer length", length, 0, width);
      return length;
    }
  }
}
