package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;

/**
 * One generation of a zone's key. It signs the blocks after its cut, up to the next generation's.
 *
 * @param cutHeight the last block of the earlier generations; 0 for generation 0
 * @param cutHash that block's hash, or zero
 * @param retired true once the key may sign no new block
 */
public record ZoneKey(PublicKey key, long cutHeight, Hash cutHash, boolean retired) {}
