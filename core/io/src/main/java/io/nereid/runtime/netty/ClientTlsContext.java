package io.nereid.runtime.netty;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;

/** What a client trusts, and the sessions that it can resume. Thread-safe. */
interface ClientTlsContext {
  /** Makes TLS the first handler of the connected {@code channel}. The caller has the timeout. */
  Future<?> startHandshake(Channel channel, String host, int port);
}
