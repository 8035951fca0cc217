package io.nereid.client.merchant;

import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.VerificationException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs and verifies webhooks: HMAC-SHA256 of the id, the timestamp and the body, joined by dots.
 */
public final class WebhookSecret {
  private static final String PREFIX = "whsec_";
  private static final Duration MAX_CLOCK_DIFFERENCE = Duration.ofMinutes(5);

  private final byte[] key;

  private WebhookSecret(byte[] key) {
    Ranges.require("webhook secret length", key.length, 24, 64);
    this.key = key;
  }

  public static WebhookSecret generate(RandomGenerator random) {
    return new WebhookSecret(Hash.generate(random).toBytes());
  }

  public static WebhookSecret parse(String text) {
    if (!text.strip().matches(PREFIX + "[A-Za-z0-9+/]+={0,2}")) {
      throw new MalformedException("a webhook secret is " + PREFIX + " and the Base64 of its key");
    }
    return new WebhookSecret(Base64.getDecoder().decode(text.strip().substring(PREFIX.length())));
  }

  /** Returns the secret in the form that {@link #parse} reads. */
  public String encode() {
    return PREFIX + Base64.getEncoder().encodeToString(key);
  }

  /** Returns the value of the {@code webhook-signature} header. */
  public String sign(String id, long timestampSeconds, byte[] body) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      mac.update((id + "." + timestampSeconds + ".").getBytes(StandardCharsets.UTF_8));
      return "v1," + Base64.getEncoder().encodeToString(mac.doFinal(body));
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has HmacSHA256", e);
    }
  }

  /** Returns the event of a request whose three {@code webhook-} headers match its raw body. */
  public WebhookEvent verify(
      String id, String timestamp, String signature, byte[] body, Instant now) {
    verifySignature(id, timestamp, signature, body, now);
    return Json.decode(body, WebhookEvent.class);
  }

  /** Like {@link #verify}, for any body, such as a merchant server's event or batch. */
  public void verifySignature(
      String id, String timestamp, String signature, byte[] body, Instant now) {
    if (!timestamp.matches("\\d{1,12}")
        || Math.abs(Long.parseLong(timestamp) - now.getEpochSecond())
            > MAX_CLOCK_DIFFERENCE.toSeconds()) {
      throw new VerificationException(
          "webhook-timestamp is '" + timestamp + "', expected about " + now.getEpochSecond());
    }
    byte[] expected = sign(id, Long.parseLong(timestamp), body).getBytes(StandardCharsets.UTF_8);
    // The header lists one signature for each secret, while one is being replaced.
    if (Stream.of(signature.split(" "))
        .noneMatch(
            candidate ->
                MessageDigest.isEqual(expected, candidate.getBytes(StandardCharsets.UTF_8)))) {

      throw new VerificationException("webhook " + id + " has an invalid signature");
    }
  }
}
