package io.nereid.runtime.health;

/**
 * The body of a replica's {@code GET /v1/heap}.
 *
 * @param zoneCount how many zones at their channel limit the heap limit of its process holds
 */
public record HeapCapacity(long zoneCount) {
  public static final String PATH = "/v1/heap";
}
