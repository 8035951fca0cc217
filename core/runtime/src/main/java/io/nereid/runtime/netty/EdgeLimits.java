package io.nereid.runtime.netty;

import java.time.Duration;

/**
 * The limits and timeouts by which a gateway admits, sheds and spreads connections. Other nodes'
 * listeners share those for waiting connections and handshakes. {@link HttpLimits} applies once a
 * connection is established.
 */
final class EdgeLimits {
  // A gateway's listeners

  /** Of both listeners together, unless the descriptor limit is lower. */
  static final int MAX_CONNECTIONS = 100_000;

  /** Streams cannot take the last descriptors, which payers need. */
  static final double MAX_STREAM_SHARE = 0.9;

  /** Holds the connections that arrive while the first loop stalls. The kernel may allow fewer. */
  static final int LISTEN_BACKLOG = 16_384;

  /** In a surge, a lower limit would leave the excess in the kernel, where it delays everyone. */
  static final int MAX_ACCEPTS_PER_ITERATION = 512;

  /** A visit takes a loop 0.5 ms in all, so a full loop's iteration takes about 4 ms. */
  static final int ADMISSIONS_PER_ITERATION = 8;

  /** For the stream listener, while visits wait. */
  static final int YIELDING_ADMISSIONS_PER_ITERATION = 2;

  /** Above this, only as many pages are served as connections were admitted. */
  static final double BUSY_SATURATION = 0.85;

  /** Bounds the pages that earlier admissions leave to a later flood. */
  static final int MAX_PAGE_CREDITS = 256;

  /** A loop with less work would seldom find two connections in one round. */
  static final double MIN_BATCHING_UTILIZATION = 0.15;

  // Connections that wait for their handshake

  /** Handshakes that run together share a worker's wake-up and its caches. */
  static final Duration ADMISSION_BATCH_INTERVAL = Duration.ofMillis(4);

  /** How often a server that takes no connection is asked again. */
  static final Duration ADMISSION_POLL_INTERVAL = Duration.ofMillis(1);

  /** These may wait although the server is full, since it can evict idle connections for them. */
  static final int MIN_WAITING_COUNT = 64;

  /** A connection that has waited this long is reset. The SDKs have given up by then. */
  static final Duration MAX_ADMISSION_WAIT = Duration.ofSeconds(10);

  /** A server that stays backlogged still gets one connection this often. */
  static final Duration MAX_ADMISSION_INTERVAL = Duration.ofMillis(20);

  /** No client gives up sooner, so a newer connection is not checked for a reset. */
  static final Duration MIN_ABANDON_TIME = Duration.ofMillis(100);

  // Handshakes

  /** For so few, waking a worker would cost half as much again (journal/gateway-edge.md). */
  static final int MAX_INLINE_HANDSHAKES = 2;

  /** About 2 ms of work. */
  static final int MAX_HANDSHAKE_BATCH_SIZE = 8;

  /** Counts instead of timing, so that it needs no timer. About 10 ms of one worker. */
  static final int MAX_WAITING_HANDSHAKES_PER_WORKER = 48;

  // Shedding

  /** A burst is served however long that takes. Only load that lasts so many windows is shed. */
  static final int MIN_LOADED_WINDOW_COUNT = 10;

  /** A gateway with fewer is not overloaded by its clients, however slow it is. */
  static final int MIN_LOADED_CONNECTIONS_PER_SECOND = 100;

  /** A queue that empties within this time follows a stall, and not an overload. */
  static final Duration MIN_BACKLOG_TIME = Duration.ofMillis(100);

  /**
   * Linux acknowledges a ClientHello after 40 ms, with one more packet. In an overload, a
   * connection also waits a long iteration for its accept, and one for its refusal.
   */
  static final Duration MAX_OVERLOAD_WAIT = Duration.ofMillis(10);

  /** A gateway is full while more than this share of its connections expire. */
  static final double MIN_FULL_SHARE = 0.1;

  /** A shorter delay is not worth a second connection. */
  static final Duration MIN_SLOW_DELAY = Duration.ofMillis(3);

  /** A gateway is slow if its delay exceeds the median by this factor. */
  static final double MAX_DELAY_RATIO = 1.5;

  /** Keeps enough rounds to measure the delay. */
  static final double MAX_DEFLECTED_SHARE = 0.8;

  /** For each window. A visit's work follows its accept, so larger steps would oscillate. */
  static final double MAX_SHARE_INCREASE = 0.08;

  /** Half of the increase, so that a slow gateway gets its clients back gradually. */
  static final double MAX_SHARE_DECREASE = 0.04;

  /** Outlasts an election of the leader that reports the peers' load. */
  static final Duration PEER_LOAD_LIFETIME = Duration.ofSeconds(2);

  // The choice of a loop

  /** The period in which loads are measured, and shares adjusted. */
  static final Duration LOAD_WINDOW = Duration.ofMillis(100);

  /** The weight of a window in the saturation, which so covers about the length of a visit. */
  static final double LOAD_SMOOTHING = 0.2;

  /** Rarer connections may be few, long and busy, so they are spread over all loops. */
  static final int MIN_CONNECTIONS_PER_WINDOW = 10;

  /** Its tasks are short, so at this load a loop still delays them by less than a millisecond. */
  static final double TARGET_LOOP_UTILIZATION = 0.85;

  /** A higher one would oscillate, since a visit's work follows its accept. */
  static final double LOOP_CONTROL_GAIN = 0.25;

  /** A share changes by a factor, so it could never rise from 0. */
  static final double MIN_LOOP_SHARE = 0.01;

  private EdgeLimits() {}
}
