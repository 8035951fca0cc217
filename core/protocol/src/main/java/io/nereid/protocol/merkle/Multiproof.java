package io.nereid.protocol.merkle;

import io.nereid.protocol.core.Hash;
import java.util.List;

/**
 * Proves several leaves of one tree, with no sibling repeated.
 *
 * @param indices the leaves, ascending
 * @param siblings the nodes that the leaves do not determine, by level and then by index
 */
public record Multiproof(List<Integer> indices, List<Hash> siblings) {}
