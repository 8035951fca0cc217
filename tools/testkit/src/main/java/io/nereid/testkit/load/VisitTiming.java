package io.nereid.testkit.load;

/**
 * The consecutive stages of a final payment, from its scheduled send to the verified receipt.
 *
 * @param latenessNanos until the visit's loop took the payment up
 * @param connectionNanos until the visit had read its channel
 * @param signingNanos until the first request was sent
 * @param retryNanos until the request that returned the receipt was sent
 * @param exchangeNanos until that response had arrived
 * @param verificationNanos until it was decoded and verified
 * @param serverTiming that response's {@code Server-Timing} header; empty if it had none
 */
public record VisitTiming(
    long latenessNanos,
    long connectionNanos,
    long signingNanos,
    long retryNanos,
    long exchangeNanos,
    long verificationNanos,
    String serverTiming) {}
