package io.nereid.merchant.leader;

import io.nereid.client.Signer;
import io.nereid.merchant.store.ApiKeys.Spending;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.OptionalLong;

/**
 * Records an API key's spending in the salt of each payment that it has requested, so the chain
 * holds it exactly if the payment is made, at no cost. Half of a salt is a random nonce. The other
 * half is a tag and the amount, under a pad that only the channel's owner can derive. Thread-safe.
 */
record SpendingSalts(Signer signer) {
  private static final SecureRandom RANDOM = new SecureRandom();

  Hash createSalt(Spending spending) {
    Hash nonce = Hash.generate(RANDOM);
    Hash pad = derivePad(spending.secretHash(), spending.day(), nonce);
    return new Hash(nonce.word0(), nonce.word1(), pad.word0(), pad.word1() ^ spending.amount());
  }

  /** Returns the amount in {@code salt}, if it was created for that key and day. */
  OptionalLong readAmount(Hash salt, String secretHash, long day) {
    Hash pad = derivePad(secretHash, day, salt);
    return salt.word2() == pad.word0()
        ? OptionalLong.of(salt.word3() ^ pad.word1())
        : OptionalLong.empty();
  }

  private Hash derivePad(String secretHash, long day, Hash nonce) {
    String input =
        "merchant spending %s %s %s %s %s"
            .formatted(signer.key().getSeed(), secretHash, day, nonce.word0(), nonce.word1());
    return Domain.hashEncoded(input.getBytes(StandardCharsets.UTF_8));
  }
}
