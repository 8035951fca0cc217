package io.nereid.gateway;

import io.nereid.gateway.Backend.Timing;
import io.nereid.peer.gateway.GatewayTopics;
import java.time.Duration;

/**
 * A gateway's limits and timeouts for requests and streams. Those for connections belong to the
 * runtime, in {@code io.nereid.runtime.netty.EdgeLimits}.
 */
final class GatewayLimits {
  // Clients' requests

  /** For one address, which many phones can share. */
  static final int DEFAULT_CLIENT_REQUESTS_PER_SECOND = 5_000;

  /** Keeps one channel's readers from filling its leader's loop. */
  static final int DEFAULT_CHANNEL_READS_PER_SECOND = 2_000;

  /** A subject may be this far ahead of its rate, so that a burst after a pause is served. */
  static final Duration RATE_BURST = Duration.ofSeconds(1);

  /** A rate limiter's table takes 2 MiB, and few active subjects share a slot. */
  static final int RATE_SLOT_BITS = 18;

  /** Takes about 0.2 ms to parse. A larger body would delay the loop's payments. */
  static final int MAX_INLINE_BODY_BYTES = 16 << 10;

  /** After a refusal whose cause lasts about a second: a rate, a busy loop or a start. */
  static final int RETRY_AFTER_MILLIS = 1_000;

  /** After a call's timeout, in which the client has waited already. */
  static final int TIMEOUT_RETRY_AFTER_MILLIS = 200;

  /** After {@link #MAX_OPEN_WEIGHT} is reached, which an election can cause and end. */
  static final int FULL_RETRY_AFTER_MILLIS = 500;

  // Calls to other nodes

  /** The resolution of every retry interval and timeout of a call. */
  static final Duration TICK_PERIOD = Duration.ofMillis(100);

  /** The timeout is below a wallet's, so that its connection survives. */
  static final Timing ZONE_TIMING = new Timing(Duration.ofMillis(250), Duration.ofSeconds(4));

  /** A watchtower may read its disk, so an earlier repeat would double the work. */
  static final Timing WATCHTOWERS_TIMING = new Timing(Duration.ofSeconds(1), Duration.ofSeconds(4));

  /** For a request that another source answers after the timeout. It is never repeated. */
  static final Timing BRIEF_TIMING = new Timing(Duration.ofSeconds(1), Duration.ofMillis(500));

  /** For a request that any node answers from memory, and behind which others wait. */
  static final Timing ANY_NODE_TIMING = new Timing(Duration.ofMillis(100), Duration.ofMillis(500));

  /** The timeout outlasts an election of the ledger's copies, and several blocks. */
  static final Timing LEDGER_TIMING = new Timing(Duration.ofSeconds(1), Duration.ofSeconds(30));

  /** For a request that may wait for a ledger block. */
  static final Timing LONG_TIMING = new Timing(Duration.ofSeconds(3), Duration.ofSeconds(30));

  /** Bounds one backend's open calls. A call counts 1, and 1 more for each KiB of arguments. */
  static final int MAX_OPEN_WEIGHT = 32_768;

  /** Bounds the parts of large results that one gateway holds. */
  static final int MAX_SPLIT_RESULT_BYTES = 256 << 20;

  /** A leader keeps a report for a second, so a few lost ones do not change the median. */
  static final Duration LOAD_REPORT_PERIOD = Duration.ofMillis(200);

  // Streams

  /** Each keep-alive costs two packets. The SDKs' timeout is 42 s, and nginx's 60 s. */
  static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(35);

  /** After this long without a notice, or without an acknowledgement, a message was lost. */
  static final Duration LEADER_SILENCE_TIMEOUT =
      GatewayTopics.HEARTBEAT_PERIOD.multipliedBy(5).dividedBy(2);

  /**
   * A new gateway holds streams this long for their zone's leader. A held stream is answered within
   * 8 s more, before its client gives up.
   */
  static final Duration MAX_START_TIME = Duration.ofSeconds(32);

  /** Keeps an update below 2 MiB. */
  static final int MAX_SUBSCRIPTIONS_PER_UPDATE = 4_096;

  /** With a delegation. */
  static final int MAX_SUBSCRIPTION_BYTES = 400;

  // The health check for isolation

  /** A gateway without any leader reads the ledger's head this often. */
  static final Duration ISOLATION_CHECK_PERIOD = Duration.ofSeconds(1);

  /** Outlasts several elections, so that a load balancer keeps the gateway during them. */
  static final Duration MAX_ISOLATION_TIME = Duration.ofSeconds(10);

  /** A running zone files its books every 5 ledger blocks. */
  static final int MAX_BOOKS_AGE_BLOCKS = 15;

  private GatewayLimits() {}
}
