package io.nereid.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.testkit.load.Shard;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway.Init") // JUnit calls selectAddress.
class ShardExchangeTest {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private InetSocketAddress address;

  @BeforeEach
  void selectAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = InetSocketAddress.createUnresolved("127.0.0.1", socket.getLocalPort());
    }
  }

  @Test
  void deliversEachMessageToItsShard() throws Exception {
    List<Future<Map<Integer, String>>> results =
        Stream.of(2, 1, 0).map(index -> executor.submit(() -> exchangeNames(index))).toList();

    assertThat(results.get(1).get()).isEqualTo(Map.of(0, "0>1", 1, "1>1", 2, "2>1"));
    assertThat(results.get(2).get()).isEqualTo(Map.of(0, "0>0", 1, "1>0", 2, "2>0"));
  }

  @Test
  void keepsAShardsOwnMessageAfterAnotherHasLeft() throws Exception {
    Future<Map<Integer, String>> survivor = executor.submit(() -> exchangeNames(1));
    Future<ShardExchange> leaving = executor.submit(() -> joinShards(2, "rate=1"));
    try (ShardExchange shards = joinShards(0, "rate=1")) {
      leaving.get().close();

      assertThatThrownBy(shards::waitForShards).hasMessageStartingWith("shard 2 left the run");
      assertThat(survivor.get()).isEqualTo(Map.of(1, "1>1"));
    }
  }

  @Test
  void rejectsAShardWithOtherSettings() throws Exception {
    Future<ShardExchange> other = executor.submit(() -> joinShards(1, "rate=2"));

    assertThatThrownBy(() -> joinShards(0, "rate=1"))
        .hasMessage("shard 1 has rate=2, but shard 0 has rate=1");
    assertThatThrownBy(other.get()::waitForShards).hasMessageStartingWith("shard 0 ended the run");
  }

  private Map<Integer, String> exchangeNames(int index) throws IOException, InterruptedException {
    try (ShardExchange shards = joinShards(index, "rate=1")) {
      return shards.exchange(shard -> index + ">" + shard.index(), String.class);
    }
  }

  private ShardExchange joinShards(int index, String settings)
      throws IOException, InterruptedException {
    return ShardExchange.join(new Shard(index, 3), address, settings);
  }
}
