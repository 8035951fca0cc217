package io.nereid.runtime.config;

/**
 * An unfinished move of a zone. The topology already lists the zone in its target group, and the
 * logs of the two groups decide which of them serves it.
 *
 * @param number the revision that announced the move, so later moves have higher numbers
 * @param sourceGroup the first zone of the group that the zone leaves
 * @param generation that of the key which moves. A later generation ends the move
 * @param started false while the nodes learn of the move
 */
public record ZoneMove(long number, int zone, int sourceGroup, int generation, boolean started) {
  public ZoneMove start() {
    return new ZoneMove(number, zone, sourceGroup, generation, true);
  }
}
