package io.nereid.protocol.block;

import io.nereid.protocol.core.Signature;

/** A block header with its zone's signature. */
public record SignedHeader(BlockHeader header, Signature signature) {}
