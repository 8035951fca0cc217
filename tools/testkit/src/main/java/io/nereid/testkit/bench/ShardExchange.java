package io.nereid.testkit.bench;

import io.nereid.testkit.load.Shard;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes messages between the shards of a run, in rounds. A round ends once every shard has begun
 * it, so it is also a barrier. Shard 0 listens and relays. Every call blocks.
 */
final class ShardExchange implements AutoCloseable {
  private static final String GREETING = "nereid-bench-shard-1";
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration GREETING_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** The longest round is the wait for the slowest shard's funding. */
  private static final Duration ROUND_TIMEOUT = Duration.ofMinutes(30);

  private record Link(Socket socket, DataInputStream input, DataOutputStream output) {
    static Link open(Socket socket, Duration timeout) throws IOException {
      socket.setSoTimeout((int) timeout.toMillis());
      socket.setTcpNoDelay(true);
      return new Link(
          socket,
          new DataInputStream(new BufferedInputStream(socket.getInputStream())),
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream())));
    }

    void writeMessages(List<byte[]> messages) throws IOException {
      for (byte[] message : messages) {
        output.writeInt(message.length);
        output.write(message);
      }
      output.flush();
    }

    List<byte[]> readMessages(int count) throws IOException {
      socket.setSoTimeout((int) ROUND_TIMEOUT.toMillis());
      List<byte[]> messages = new ArrayList<>();
      while (messages.size() < count) {
        int length = input.readInt();
        messages.add(input.readNBytes(Math.max(0, length)));
        if (messages.getLast().length != length) {
          throw new EOFException("a message of " + length + " bytes is incomplete");
        }
      }
      return messages;
    }
  }

  private final Shard shard;

  /** By the other end's shard. */
  private final Map<Integer, Link> links = new TreeMap<>();

  private @Nullable IOException failure;

  private ShardExchange(Shard shard) {
    this.shard = shard;
  }

  /**
   * Connects the shards through shard 0's address {@code coordinator}, which one shard does not
   * need. Fails unless all of them give the same {@code settings}.
   */
  static ShardExchange join(Shard shard, @Nullable InetSocketAddress coordinator, String settings)
      throws IOException, InterruptedException {
    ShardExchange exchange = new ShardExchange(shard);
    try {
      if (shard.index() > 0) {
        exchange.connect(Objects.requireNonNull(coordinator), settings);
      } else if (shard.count() > 1) {
        exchange.acceptShards(Objects.requireNonNull(coordinator), settings);
      }
      return exchange;
    } catch (IOException | InterruptedException e) {
      exchange.close();
      throw e;
    }
  }

  Shard getShard() {
    return shard;
  }

  /** Returns why the shards are disconnected, or null if they are not. */
  @Nullable IOException getFailure() {
    return failure;
  }

  /** Returns once every shard has called it. */
  void waitForShards() throws IOException {
    exchange(_ -> true, Boolean.class);
    if (failure != null) {
      throw failure;
    }
  }

  /**
   * Sends each shard, this one too, the result of {@code createMessage}, and returns the messages
   * for this one by their senders. After a failure it returns only its own, so that a shard's
   * measurements outlast the loss of another.
   */
  <T> Map<Integer, T> exchange(Function<Shard, T> createMessage, Class<T> type) {
    Map<Integer, T> received = new TreeMap<>(Map.of(shard.index(), createMessage.apply(shard)));
    if (shard.count() == 1 || failure != null) {
      return received;
    }
    try {
      List<byte[]> outgoing = new ArrayList<>();
      for (int index = 0; index < shard.count(); index++) {
        outgoing.add(
            index == shard.index()
                ? new byte[0]
                : encode(createMessage.apply(new Shard(index, shard.count()))));
      }
      List<byte[]> incoming = shard.index() == 0 ? relay(outgoing) : call(outgoing);
      for (int index = 0; index < shard.count(); index++) {
        if (index != shard.index()) {
          var json = new InflaterInputStream(new ByteArrayInputStream(incoming.get(index)));
          received.put(index, BenchReport.MAPPER.readValue(json, type));
        }
      }
    } catch (IOException e) {
      failure = e;
      close();
    }
    return received;
  }

  @Override
  public void close() {
    for (Link link : links.values()) {
      try {
        link.socket.close();
      } catch (IOException ignored) {
        // Every round has flushed its messages.
      }
    }
  }

  private List<byte[]> call(List<byte[]> outgoing) throws IOException {
    Link link = Objects.requireNonNull(links.get(0));
    try {
      link.writeMessages(outgoing);
      return link.readMessages(shard.count());
    } catch (IOException e) {
      throw new IOException("shard 0 ended the run, and its output says why (" + e + ")", e);
    }
  }

  private List<byte[]> relay(List<byte[]> outgoing) throws IOException {
    List<List<byte[]>> messagesBySender = new ArrayList<>(List.of(outgoing));
    int peer = 0;
    try {
      for (Map.Entry<Integer, Link> entry : links.entrySet()) {
        peer = entry.getKey();
        messagesBySender.add(entry.getValue().readMessages(shard.count()));
      }
      for (Map.Entry<Integer, Link> entry : links.entrySet()) {
        peer = entry.getKey();
        entry.getValue().writeMessages(selectMessages(messagesBySender, peer));
      }
    } catch (IOException e) {
      throw new IOException("shard " + peer + " left the run (" + e + ")", e);
    }
    return selectMessages(messagesBySender, 0);
  }

  private static List<byte[]> selectMessages(List<List<byte[]>> messagesBySender, int receiver) {
    return messagesBySender.stream().map(messages -> messages.get(receiver)).toList();
  }

  private static byte[] encode(Object message) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    BenchReport.MAPPER.writeValue(new DeflaterOutputStream(compressed), message);
    return compressed.toByteArray();
  }

  private void connect(InetSocketAddress coordinator, String settings)
      throws IOException, InterruptedException {
    long startTime = System.nanoTime();
    while (links.isEmpty()) {
      try {
        Socket socket = new Socket(coordinator.getHostString(), coordinator.getPort());
        links.put(0, Link.open(socket, JOIN_TIMEOUT));
      } catch (IOException e) {
        if (System.nanoTime() - startTime > JOIN_TIMEOUT.toNanos()) {
          throw new IOException("shard 0 does not listen on " + coordinator + ": " + e, e);
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
    Link link = Objects.requireNonNull(links.get(0));
    link.output.writeUTF(GREETING);
    link.output.writeInt(shard.index());
    link.output.writeUTF(settings);
    link.output.flush();
  }

  private void acceptShards(InetSocketAddress coordinator, String settings) throws IOException {
    // A machine may resolve its own name to a loopback address, which other machines cannot reach.
    boolean isLocal = coordinator.getHostString().matches("localhost|127\\.[\\d.]+");
    InetAddress address = isLocal ? InetAddress.getByName(coordinator.getHostString()) : null;
    try (ServerSocket listener = new ServerSocket(coordinator.getPort(), shard.count(), address)) {
      listener.setSoTimeout((int) JOIN_TIMEOUT.toMillis());
      while (links.size() < shard.count() - 1) {
        admitShard(Link.open(listener.accept(), GREETING_TIMEOUT), settings);
      }
    } catch (SocketTimeoutException e) {
      List<Integer> missing =
          IntStream.range(1, shard.count()).filter(it -> !links.containsKey(it)).boxed().toList();
      throw new IOException("shards " + missing + " did not connect to " + coordinator, e);
    }
  }

  private void admitShard(Link link, String settings) throws IOException {
    int index;
    String shardSettings;
    try {
      if (!link.input.readUTF().equals(GREETING)) {
        throw new IOException("the peer is not a shard");
      }
      index = link.input.readInt();
      shardSettings = link.input.readUTF();
    } catch (IOException notAShard) {
      link.socket.close();
      return;
    }
    if (links.putIfAbsent(index, link) != null) {
      link.socket.close();
      throw new IOException("two processes run shard " + index);
    }
    if (!shardSettings.equals(settings)) {
      throw new IOException(
          "shard %d has %s, but shard 0 has %s".formatted(index, shardSettings, settings));
    }
  }
}
