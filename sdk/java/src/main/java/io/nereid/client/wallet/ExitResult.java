package io.nereid.client.wallet;

import io.nereid.protocol.api.ExitView;

/** A filed exit, and where its evidence was confirmed to be the latest. */
public record ExitResult(ExitView exit, EvidenceSource evidenceSource) {}
