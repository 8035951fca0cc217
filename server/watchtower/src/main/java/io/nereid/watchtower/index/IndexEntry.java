package io.nereid.watchtower.index;

/**
 * One element of a key's sequence.
 *
 * @param location a block height or a log position
 * @param offset the index of an entry in the block at that height, or a distance in the log
 */
public record IndexEntry(long sequence, long location, int offset) {}
