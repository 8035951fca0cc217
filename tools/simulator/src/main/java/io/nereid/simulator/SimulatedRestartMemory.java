package io.nereid.simulator;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.RestartMemory;

/** The {@link RestartMemory} of one boot of one machine. */
public final class SimulatedRestartMemory implements RestartMemory {
  private Bytes value = Bytes.EMPTY;

  @Override
  public Bytes read() {
    return value;
  }

  @Override
  public void write(Bytes newValue) {
    if (newValue.size() > MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "newValue has " + newValue.size() + " bytes, expected at most " + MAX_VALUE_BYTES);
    }
    value = newValue;
  }
}
