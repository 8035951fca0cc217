package io.nereid.protocol.block;

import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Backports;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a block's entries like any list, except that a same-zone credit does not repeat the
 * transfer of the debit before it: it is {@link #SHORT_CREDIT_VARIANT} and its opening.
 */
public final class EntryListCodec {
  /** No {@link Entry} has this variant. */
  private static final int SHORT_CREDIT_VARIANT = 0;

  private static final Codec<Entry> ENTRY = Codec.of(Entry.class);
  private static final Codec<CreditOpening> OPENING = Codec.of(CreditOpening.class);

  private EntryListCodec() {}

  static void writeEntries(Encoder out, List<Entry> entries) {
    out.writeInt(entries.size());
    Entry previous = null;
    for (Entry entry : entries) {
      if (entry instanceof Entry.Credit credit && hasShortForm(credit, previous)) {
        OPENING.write(out.writeByte(SHORT_CREDIT_VARIANT), credit.opening());
      } else {
        ENTRY.write(out, entry);
      }
      previous = entry;
    }
  }

  static List<Entry> readEntries(Decoder in) {
    return readEntries(in, unused -> {});
  }

  /** Passes the position of each entry in {@code in} to {@code positionListener}. */
  public static List<Entry> readEntries(Decoder in, IntConsumer positionListener) {
    int count = in.readLength();
    List<Entry> entries = new ArrayList<>(Math.min(count, 1024));
    for (int i = 0; i < count; i++) {
      positionListener.accept(in.position());
      entries.add(readEntry(in, i == 0 ? null : Backports.getLast(entries)));
    }
    return Collections.unmodifiableList(entries);
  }

  /** Returns whether the entry at the position of {@code in} needs the previous one to be read. */
  public static boolean isShortCredit(Decoder in) {
    return in.peekByte() == SHORT_CREDIT_VARIANT;
  }

  /** Reads the entry that follows {@code previous}. */
  public static Entry readEntry(Decoder in, @Nullable Entry previous) {
    if (isShortCredit(in)) {
      if (!(previous instanceof Entry.Debit debit)) {
        throw new MalformedException("a short credit does not follow a debit");
      }
      in.readByte();
      return new Entry.Credit(debit.transfer(), 0, OPENING.read(in));
    }
    Entry entry = ENTRY.read(in);
    if (entry instanceof Entry.Credit credit && hasShortForm(credit, previous)) {
      throw new MalformedException("a same-zone credit repeats transfer " + credit.transfer().id());
    }
    return entry;
  }

  private static boolean hasShortForm(Entry.Credit credit, @Nullable Entry previous) {
    return credit.linkSequence() == 0
        && previous instanceof Entry.Debit debit
        && debit.transfer().equals(credit.transfer());
  }
}
