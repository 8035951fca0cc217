package io.nereid.runtime.http;

/**
 * How well a gateway keeps up with its clients.
 *
 * @param delayMicros how long its first event loop has lately kept a task waiting
 * @param isFull whether it refuses connections because it cannot serve them all
 */
public record EdgeLoad(int delayMicros, boolean isFull) {
  /** Stands for the other gateways while none of them has load. No gateway is slower. */
  public static final EdgeLoad UNLOADED = new EdgeLoad(Integer.MAX_VALUE, false);
}
