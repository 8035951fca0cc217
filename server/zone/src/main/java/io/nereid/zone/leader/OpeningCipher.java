package io.nereid.zone.leader;

import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the openings of draws, which hold a channel's totals, so that a payee can carry them and
 * the leader keeps no state. Every replica derives the same keys from the zone's. Thread-safe.
 */
record OpeningCipher(SigningKey zoneKey) {
  private static final Codec<StateOpening> OPENING = Codec.of(StateOpening.class);

  /**
   * A transfer's id commits to its opening, so each key encrypts one plaintext and needs no nonce.
   */
  private static final GCMParameterSpec PARAMETERS = new GCMParameterSpec(128, new byte[12]);

  Bytes encrypt(Hash transferId, StateOpening opening) {
    try {
      return new Bytes(
          createCipher(Cipher.ENCRYPT_MODE, transferId).doFinal(OPENING.encode(opening)));
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has AES-GCM", e);
    }
  }

  /** Returns null unless {@link #encrypt} has returned {@code ciphertext} for this transfer. */
  @Nullable StateOpening decrypt(Hash transferId, Bytes ciphertext) {
    try {
      return OPENING.decode(
          createCipher(Cipher.DECRYPT_MODE, transferId).doFinal(ciphertext.array()));
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has AES-GCM", e);
    }
  }

  private Cipher createCipher(int mode, Hash transferId) throws GeneralSecurityException {
    Hash key =
        Domain.OPENING_KEY.hashWith(out -> transferId.writeTo(zoneKey.getSeed().writeTo(out)));
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, new SecretKeySpec(key.toBytes(), "AES"), PARAMETERS);
    return cipher;
  }
}
