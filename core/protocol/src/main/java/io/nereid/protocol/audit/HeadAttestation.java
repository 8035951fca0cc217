package io.nereid.protocol.audit;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import java.util.OptionalInt;

/**
 * A watchtower's statement that a zone has stopped closing epochs: its chain ends at {@code
 * height}, with no checkpoint for the cut, and its last checkpoint is consistent.
 */
public record HeadAttestation(long height, ExitAttestation.Signer signer) {
  /** Slots that must attest a zone without a checkpoint. Two have synced each released block. */
  public static final int QUORUM = 2;

  /** What a watchtower signs. */
  public record Message(Hash networkId, int zone, long epoch, long height) {}

  public static HeadAttestation sign(SigningKey key, Message message) {
    return new HeadAttestation(
        message.height,
        new ExitAttestation.Signer(key.getPublicKey(), key.sign(Domain.HEAD_ATTESTATION, message)));
  }

  /** Returns the slot of {@code zone} whose key signed this for the epoch of {@code ledger}. */
  public OptionalInt findSlot(int zone, LedgerHead ledger, LedgerHead latestLedger) {
    Hash networkId = ledger.signedHeader().header().networkId();
    Message message = new Message(networkId, zone, ledger.getHeight(), height);
    return signer.key().verify(Domain.HEAD_ATTESTATION, message, signer.signature())
        ? signer.findSlot(zone, ledger, latestLedger)
        : OptionalInt.empty();
  }
}
