package io.nereid.protocol.channel;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import java.util.List;

/**
 * The parts of one payment to several recipients, which the sender's zone signs all or none of.
 * Each part is a transfer, and the transfers have consecutive sequences.
 *
 * @param reference the payment's, which only the first transfer has
 */
public record Split(String reference, List<Part> parts) {
  public static final int MAX_PARTS = 16;

  /** One recipient's amount. */
  public record Part(Address recipient, long amount) {
    public Part {
      Ranges.requirePositive("amount", amount);
    }
  }

  public Split {
    Ranges.require("part count", parts.size(), 2, MAX_PARTS);
    parts = List.copyOf(parts);
  }

  public Hash computeHash() {
    return Domain.SPLIT.hash(this);
  }
}
