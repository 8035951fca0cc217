package io.nereid.testkit.load;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The balance and the lengths of both chains that verified outcomes imply for each account. The
 * expectations of all the shards of a run add up to those of the whole run.
 */
public final class ExpectedAccounts {
  /** The form in a report. {@code chunks} are Base64 of the deflated big-endian rows. */
  public record Encoded(int accountCount, List<String> chunks, List<UnknownPayment> unknown) {}

  private static final List<String> COLUMNS = List.of("balance", "sequence", "credit_sequence");
  private static final int BALANCE = 0;
  private static final int SEQUENCE = 1;
  private static final int CREDIT_SEQUENCE = 2;
  private static final int CHUNK_WORDS = 1 << 18;

  private final long[] words;
  private final List<UnknownPayment> unknown = new ArrayList<>();

  /** By index in {@link #words}, how far unknown payments may have moved the value. */
  private final Map<Integer, Long> toleranceBelow = new HashMap<>();

  private final Map<Integer, Long> toleranceAbove = new HashMap<>();

  /** Returns the expectation that adds nothing. */
  public ExpectedAccounts(int accountCount) {
    this.words = new long[accountCount * COLUMNS.size()];
  }

  static ExpectedAccounts of(AccountTable table, int accountCount, List<UnknownPayment> unknown) {
    ExpectedAccounts expected = new ExpectedAccounts(accountCount);
    for (int account = 0; account < accountCount; account++) {
      expected.words[getIndex(account, BALANCE)] = table.getBalance(account);
      expected.words[getIndex(account, SEQUENCE)] = table.getSequence(account);
      expected.words[getIndex(account, CREDIT_SEQUENCE)] = table.getCreditSequence(account);
    }
    unknown.forEach(expected::addUnknownPayment);
    return expected;
  }

  public int getAccountCount() {
    return words.length / COLUMNS.size();
  }

  /** Returns a description of each way in which {@code view} differs from the expectation. */
  public List<String> listDifferences(int account, ChannelView view) {
    Int128[] actual = {
      view.balance(), Int128.of(view.sequence()), Int128.of(view.creditSequence())
    };
    List<String> differences = new ArrayList<>();
    for (int column = 0; column < actual.length; column++) {
      int index = getIndex(account, column);
      Int128 min = Int128.of(words[index]).subtract(toleranceBelow.getOrDefault(index, 0L));
      Int128 max = Int128.of(words[index]).add(toleranceAbove.getOrDefault(index, 0L));
      if (min.isGreaterThan(actual[column]) || actual[column].isGreaterThan(max)) {
        differences.add(
            "account %d: %s is %s, expected %s"
                .formatted(
                    account,
                    COLUMNS.get(column),
                    actual[column],
                    min.equals(max) ? min : min + " to " + max));
      }
    }
    return differences;
  }

  public Encoded encode() throws IOException {
    List<String> chunks = new ArrayList<>();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      for (int from = 0; from < words.length; from += CHUNK_WORDS) {
        int count = Math.min(CHUNK_WORDS, words.length - from);
        ByteBuffer buffer = ByteBuffer.allocate(count * Long.BYTES);
        buffer.asLongBuffer().put(words, from, count);
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (DeflaterOutputStream out = new DeflaterOutputStream(compressed, deflater)) {
          out.write(buffer.array());
        }
        deflater.reset();
        chunks.add(Base64.getEncoder().encodeToString(compressed.toByteArray()));
      }
    }
    return new Encoded(getAccountCount(), chunks, unknown);
  }

  /** Adds the expectation of one shard. */
  public void add(Encoded shard) throws IOException {
    Ranges.require("account_count", shard.accountCount, getAccountCount(), getAccountCount());
    int index = 0;
    for (String chunk : shard.chunks) {
      var compressed = new ByteArrayInputStream(Base64.getDecoder().decode(chunk));
      try (InflaterInputStream in = new InflaterInputStream(compressed)) {
        ByteBuffer buffer = ByteBuffer.wrap(in.readNBytes(CHUNK_WORDS * Long.BYTES));
        while (buffer.remaining() >= Long.BYTES && index < words.length) {
          words[index++] += buffer.getLong();
        }
      }
    }
    Ranges.require("number of values in chunks", index, words.length, words.length);
    shard.unknown.forEach(this::addUnknownPayment);
  }

  private void addUnknownPayment(UnknownPayment payment) {
    unknown.add(payment);
    widen(toleranceAbove, getIndex(payment.recipient(), BALANCE), payment.amount());
    widen(toleranceAbove, getIndex(payment.recipient(), CREDIT_SEQUENCE), 1);
    // A reclaim may have returned the amount.
    widen(toleranceAbove, getIndex(payment.sender(), CREDIT_SEQUENCE), 1);
    if (payment.debited()) {
      widen(toleranceAbove, getIndex(payment.sender(), BALANCE), payment.amount());
    } else {
      widen(toleranceBelow, getIndex(payment.sender(), BALANCE), payment.amount());
      widen(toleranceAbove, getIndex(payment.sender(), SEQUENCE), 1);
    }
  }

  /** Saturates, since an unfunded row of a trace may have any amount. */
  private static void widen(Map<Integer, Long> tolerances, int index, long amount) {
    tolerances.merge(index, amount, (a, b) -> a + Math.min(b, Long.MAX_VALUE - a));
  }

  private static int getIndex(int account, int column) {
    return account * COLUMNS.size() + column;
  }
}
