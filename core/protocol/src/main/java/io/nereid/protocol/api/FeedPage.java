package io.nereid.protocol.api;

import java.util.List;
import io.nereid.protocol.block.SignedBlock;

/** Consecutive released blocks of one zone, from the requested height. They hold every opening. */
public record FeedPage(List<SignedBlock> blocks) {}
