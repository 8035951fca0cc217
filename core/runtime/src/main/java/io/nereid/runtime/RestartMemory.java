package io.nereid.runtime;

import io.nereid.protocol.codec.Bytes;

/**
 * A small value that outlives its process but not its host's boot, and that no backup can restore.
 * A read yields the last value that a process of this node wrote on this host, or an empty one.
 * Calls do not block. Owned by the event loop.
 */
public interface RestartMemory {
  int MAX_VALUE_BYTES = 2_000;

  /** For a host without such memory. It retains nothing. */
  RestartMemory NONE =
      new RestartMemory() {
        @Override
        public Bytes read() {
          return Bytes.EMPTY;
        }

        @Override
        public void write(Bytes value) {}
      };

  Bytes read();

  /** Atomically replaces the value. */
  void write(Bytes value);
}
