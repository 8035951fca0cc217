package io.nereid.watchtower.block;

/**
 * Where a {@link BlockRecord} is in the log.
 *
 * @param outlineOffset 0 if the record has no outline
 */
public record BlockLocation(long position, int outlineOffset) {
  public static BlockLocation of(long position, byte[] record) {
    return new BlockLocation(position, BlockRecord.getOutlineOffset(record));
  }
}
