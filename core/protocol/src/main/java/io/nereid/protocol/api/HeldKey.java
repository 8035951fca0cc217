package io.nereid.protocol.api;

import io.nereid.protocol.core.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * The body of a replica's {@code GET /v1/keys/{generation}}.
 *
 * @param key absent if the replica has no key file of that generation, or cannot read it
 */
public record HeldKey(@Nullable PublicKey key) {}
