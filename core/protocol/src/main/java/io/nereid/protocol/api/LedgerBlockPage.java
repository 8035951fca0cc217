package io.nereid.protocol.api;

import io.nereid.protocol.ledger.LedgerBlock;
import java.util.List;

/** Consecutive ledger blocks. The newest block was {@code headHeight} at the read. */
public record LedgerBlockPage(List<LedgerBlock> blocks, long headHeight) {}
