package io.nereid.protocol.channel;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;

/** What the initial state of either chain hashes. */
record ChannelId(Hash networkId, Address channel) {}
