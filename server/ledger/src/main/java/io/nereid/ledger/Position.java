package io.nereid.ledger;

/** How many records a copy has in {@code blocks/}, {@code transfers/} and {@code zone-blocks/}. */
record Position(long height, int transferCount, int zoneBlockCount) {
  boolean covers(Position other) {
    return height >= other.height
        && transferCount >= other.transferCount
        && zoneBlockCount >= other.zoneBlockCount;
  }
}
