package io.nereid.protocol.api;

import io.nereid.protocol.block.SignedBlock;
import java.util.List;

/** Consecutive released blocks of one zone, from the requested height. They hold every opening. */
public record FeedPage(List<SignedBlock> blocks) {}
