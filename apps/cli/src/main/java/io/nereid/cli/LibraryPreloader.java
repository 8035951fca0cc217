package io.nereid.cli;

import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.ClientConfig;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Initializes a network command's libraries on spare cores while picocli builds its parser
 * (journal/start-up.md).
 */
final class LibraryPreloader {
  private static final int MIN_CORE_COUNT = 3;
  private static final Set<String> NETWORK_COMMANDS =
      Set.of("audit", "listen", "operator", "status", "support", "wallet");
  private static final Set<String> OFFLINE_SUBCOMMANDS =
      Set.of("address", "delegate", "passphrase");

  private LibraryPreloader() {}

  /**
   * The caller must await the result before it uses a library: two threads that initialize the
   * classes of one can deadlock.
   */
  static CompletableFuture<?> startLoading(String... arguments) {
    if (arguments.length == 0
        || !NETWORK_COMMANDS.contains(arguments[0])
        || (arguments.length > 1 && OFFLINE_SUBCOMMANDS.contains(arguments[1]))
        || Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.allOf(
        Stream.<Runnable>of(
                LibraryPreloader::loadTransport,
                LibraryPreloader::loadJson,
                LibraryPreloader::loadCurves)
            .map(loader -> CompletableFuture.runAsync(loader, task -> new Thread(task).start()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static void loadTransport() {
    Epoll.isAvailable();
    OpenSsl.isAvailable();
    ByteBufAllocator.DEFAULT.directBuffer().release();
  }

  private static void loadJson() {
    List.of(ClientConfig.class, ChannelEvidence.class, LedgerHead.class)
        .forEach(Json.MAPPER::readerFor);
  }

  /** Each curve computes its tables on first use. Certificates are signed on P-256. */
  private static void loadCurves() {
    var _ = new SigningKey(Hash.ZERO).getPublicKey();
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks the curve secp256r1", e);
    }
  }
}
