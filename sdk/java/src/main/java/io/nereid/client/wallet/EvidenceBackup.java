package io.nereid.client.wallet;

import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;

/** The latest evidence of a channel. With the key, it allows an exit when every server is lost. */
public record EvidenceBackup(
    int version, Hash networkId, Address address, ChannelEvidence evidence) {
  public static final int VERSION = 1;

  public EvidenceBackup {
    Ranges.require("version", version, VERSION, VERSION);
  }
}
