package io.nereid.testkit.bench;

import io.nereid.client.Connection;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositBatch;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fills a running ledger with deposits of 1, which cycle through the channels. The arguments are
 * {@code client.json}, the treasury's key file, the channel count and the deposit count. A second
 * run repeats the same deposits, so the pool must not grow.
 */
public final class DepositBenchmark {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private DepositBenchmark() {}

  public static void main(String[] arguments) {
    SigningKey treasury = KeyFiles.read(Path.of(arguments[1]));
    int batchesPerCycle = Integer.parseInt(arguments[2]) / DepositBatch.MAX_ITEMS;
    int batchCount = Integer.parseInt(arguments[3]) / DepositBatch.MAX_ITEMS;
    try (Connection connection = Connection.open(ClientConfig.load(Path.of(arguments[0])))) {
      LedgerHttpClient ledger = connection.getNetwork().getLedger();
      IntStream.range(0, batchesPerCycle)
          .parallel()
          .forEach(
              first -> {
                List<DepositBatch.Item> items = createItems(connection, first);
                for (int index = first; index < batchCount; index += batchesPerCycle) {
                  Claim claim =
                      new DepositBatch(
                              connection.getNetwork().getNetworkId(),
                              treasury.getPublicKey(),
                              items,
                              new Hash(0, 0, 0, index))
                          .sign(treasury);
                  while (connection
                          .await(() -> ledger.submitAll(List.of(claim), TIMEOUT))
                          .getFirst()
                          .status()
                      == ClaimResult.Status.QUEUE_FULL) {
                    Waits.sleep(Duration.ofMillis(200));
                  }
                }
              });
      Waits.waitUntil(
          "empty lanes",
          () ->
              connection.await(() -> ledger.getStatus(TIMEOUT)).lanes().stream()
                  .allMatch(lane -> lane.queueDepth() == 0));
      System.out.println(connection.await(() -> ledger.getStatus(TIMEOUT)));
    }
  }

  private static List<DepositBatch.Item> createItems(Connection connection, long seed) {
    int zoneCount = connection.getNetwork().getGenesis().zones().size();
    SplittableRandom random = new SplittableRandom(seed);
    return Stream.generate(() -> new PublicKey(Hash.generate(random)))
        .filter(PublicKey::isValid)
        .limit(DepositBatch.MAX_ITEMS)
        .map(key -> new DepositBatch.Item(new Address(random.nextInt(zoneCount), key), 1))
        .toList();
  }
}
