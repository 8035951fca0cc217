package io.nereid.peer.api;

/**
 * The consecutive stages of one submission in its sender's zone.
 *
 * @param queueMicros from its arrival until a round took it
 * @param verifyMicros until the round was proposed
 * @param commitMicros until two replicas had synced the round
 * @param releaseMicros until two watchtowers had synced its block, with the execution and signing
 * @param peerMicros until the recipient's zone had countersigned
 */
public record PaymentTrace(
    int queueMicros, int verifyMicros, int commitMicros, int releaseMicros, int peerMicros) {
  public static final String HEADER_NAME = "server-timing";

  public long getTotalMicros() {
    return (long) queueMicros + verifyMicros + commitMicros + releaseMicros + peerMicros;
  }

  /** Returns the value of {@link #HEADER_NAME} for a response of the zone's leader. */
  public String formatHeader() {
    return appendStages(new StringBuilder(128)).toString();
  }

  /**
   * Returns the value of {@link #HEADER_NAME} for a gateway that held the request for {@code
   * elapsedNanos}. Its own stage includes the round trip to the leader.
   */
  public String formatHeader(long elapsedNanos) {
    long gatewayMicros = Math.max(0, elapsedNanos / 1_000 - getTotalMicros());
    return appendStage(appendStages(new StringBuilder(128)), ",gateway", gatewayMicros).toString();
  }

  private StringBuilder appendStages(StringBuilder text) {
    appendStage(text, "queue", queueMicros);
    appendStage(text, ",verify", verifyMicros);
    appendStage(text, ",commit", commitMicros);
    appendStage(text, ",release", releaseMicros);
    return appendStage(text, ",peer", peerMicros);
  }

  /** Writes milliseconds with two decimals. {@code String.format} would cost ten times as much. */
  private static StringBuilder appendStage(StringBuilder text, String name, long micros) {
    text.append(name).append(";dur=").append(micros / 1_000).append('.');
    return text.append(micros / 100 % 10).append(micros / 10 % 10);
  }
}
