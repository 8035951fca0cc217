package io.nereid.protocol.audit;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.WatchtowerSlot;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A watchtower's comparison of each of a zone's exit payouts with the channel's true title.
 *
 * @param comparedTotal the sum of the payouts compared: all up to the epoch, and possibly later
 *     ones
 * @param overpaidTotal the sum of the amounts by which payouts exceeded titles
 * @param signer absent if there is nothing to attest, no watchtower answers, or the first release
 *     wrote the proof
 */
public record ExitAttestation(Int128 comparedTotal, Int128 overpaidTotal, @Nullable Signer signer) {
  public static final ExitAttestation NO_PAYOUTS = new ExitAttestation(Int128.ZERO, Int128.ZERO);

  /** The key of one of the zone's watchtower slots, and its signature of the {@link Message}. */
  public record Signer(PublicKey key, Signature signature) {
    /** Returns the slot of {@code zone} that the key holds in either block. */
    OptionalInt findSlot(int zone, LedgerHead ledger, LedgerHead latestLedger) {
      return IntStream.range(0, WatchtowerSlot.SLOTS_PER_ZONE)
          .filter(
              slot ->
                  Stream.of(ledger, latestLedger)
                      .anyMatch(head -> key.equals(head.getDisputes(zone).slots().get(slot).key())))
          .findFirst();
    }
  }

  /** What a watchtower signs. */
  public record Message(
      Hash networkId, int zone, long epoch, Int128 comparedTotal, Int128 overpaidTotal) {}

  public ExitAttestation(Int128 comparedTotal, Int128 overpaidTotal) {
    this(comparedTotal, overpaidTotal, null);
  }

  public ExitAttestation sign(SigningKey key, Hash networkId, int zone, long epoch) {
    Message message = new Message(networkId, zone, epoch, comparedTotal, overpaidTotal);
    return new ExitAttestation(
        comparedTotal,
        overpaidTotal,
        new Signer(key.getPublicKey(), key.sign(Domain.EXIT_ATTESTATION, message)));
  }

  /**
   * Returns whether it is signed for the epoch of {@code ledger}, by a key that holds a slot of
   * {@code zone} in that block or in {@code latestLedger}.
   */
  public boolean isSigned(int zone, LedgerHead ledger, LedgerHead latestLedger) {
    Signer claimed = signer;
    return claimed != null
        && claimed.findSlot(zone, ledger, latestLedger).isPresent()
        && claimed.key.verify(Domain.EXIT_ATTESTATION, toMessage(zone, ledger), claimed.signature);
  }

  Message toMessage(int zone, LedgerHead ledger) {
    Hash networkId = ledger.signedHeader().header().networkId();
    return new Message(networkId, zone, ledger.getHeight(), comparedTotal, overpaidTotal);
  }
}
