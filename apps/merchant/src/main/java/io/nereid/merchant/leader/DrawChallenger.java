package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.WalletDirectory;
import io.nereid.client.wallet.ExitChallenger;
import io.nereid.protocol.evidence.DebitEvidence;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the charges and captures that this server has recorded, and files those that a payer's exit
 * omits. An offline payer's wallet lacks them, and the watchtowers may be lost with its zone. It
 * starts at the first draw. Thread-safe.
 */
final class DrawChallenger implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DrawChallenger.class);
  private static final String STORE_NAME = "merchant-draws";

  private record Session(
      Connection connection, ExitChallenger challenger, CompletableFuture<Void> run) {}

  private final WalletDirectory wallet;
  private Workers resources = new Workers();
  private @Nullable Session session;

  DrawChallenger(WalletDirectory wallet) {
    this.wallet = wallet;
  }

  /** Returns once {@code draws} are durable. */
  synchronized void saveDraws(List<DebitEvidence> draws) {
    Session current = openSession();
    current.connection.await(() -> current.challenger.addDebits(draws));
  }

  /** Starts the challenges if the wallet has draws, and throws the failure that has ended them. */
  synchronized void resumeChallenges() {
    if (session != null && session.run.isDone()) {
      CompletableFuture<Void> failed = session.run;
      close();
      failed.join();
    } else if (Files.exists(wallet.path().resolve(STORE_NAME))) {
      openSession();
    }
  }

  private Session openSession() {
    if (session == null) {
      // A failed attempt may hold the lock.
      close();
      WalletDirectory.Lock lock = wallet.lock(STORE_NAME);
      resources.runOnClose(lock::close);
      Connection connection = resources.openConnection(wallet);
      ExitChallenger challenger =
          connection.call(() -> new ExitChallenger(connection.getNetwork(), lock.disk()));
      resources.runOnClose(
          () -> {
            try (challenger) {
              connection.close();
            }
          });
      session =
          new Session(
              connection,
              challenger,
              connection.submit(() -> challenger.run(DrawChallenger::logChallenge)));
    }
    return session;
  }

  private static void logChallenge(DebitEvidence debit) {
    LOG.info("Challenged the exit of {}, which omits a draw", debit.terms().sender());
  }

  @Override
  public synchronized void close() {
    session = null;
    resources.close();
    resources = new Workers();
  }
}
