package io.nereid.watchtower.acceptor;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.watchtower.block.DecodedBlock;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the acceptor needs of the rest of the watchtower. Calls and callbacks run on history's loop.
 */
public interface History {
  /**
   * Takes what the acceptor has done since the last call.
   *
   * @param states those after the last of {@code events}, of the zones that may have changed
   */
  void applyUpdate(List<LogEvent> events, List<AcceptorState> states);

  /** Takes a stored header and a second validly signed one of its height. */
  void reportEquivocation(SignedHeader stored, SignedHeader other);

  /** Passes the header of a released block to {@code callback}; null if it cannot be read now. */
  void readHeader(int zone, long height, Consumer<@Nullable SignedHeader> callback);

  /** Passes one batch of this watchtower's released blocks, possibly empty, to {@code callback}. */
  void readPayloads(int zone, long fromHeight, long toHeight, Consumer<List<Bytes>> callback);

  /** Passes one batch of other nodes' released blocks, possibly empty, to {@code callback}. */
  void fetchBlocks(int zone, long fromHeight, long toHeight, Consumer<List<DecodedBlock>> callback);

  /** Passes on no more ledger heads until the ledger has answered a new request. */
  void discardLease();

  LedgerClient getLedger();
}
