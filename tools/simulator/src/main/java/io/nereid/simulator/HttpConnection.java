package io.nereid.simulator;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One HTTP exchange, from the client's call through the server's router and back. */
final class HttpConnection {
  private final SimulatedNetwork network;
  private final SimulatedProcess client;
  private final String baseUrl;
  private final HttpRequest request;
  private final HttpClient.Listener listener;
  private Cancellable timeoutTimer = () -> {};
  private @Nullable TcpStream upstream;
  private @Nullable ServerExchange exchange;
  private boolean clientOpen = true;

  HttpConnection(
      SimulatedNetwork network,
      SimulatedProcess client,
      String baseUrl,
      HttpRequest request,
      HttpClient.Listener listener) {
    this.network = network;
    this.client = client;
    this.baseUrl = baseUrl;
    this.request = request;
    this.listener = listener;
  }

  Cancellable open(Duration timeout) {
    Host server = network.findServer(baseUrl);
    if (server == null) {
      client.execute(() -> failClient(new ConnectException("no server at " + baseUrl)));
    } else if (client.isAlive()) {
      network.getScheduler().trace(31L * request.body().hashCode() + request.path().hashCode());
      client.getConnections().add(this);
      timeoutTimer =
          client.schedule(
              timeout,
              () ->
                  failClient(new SocketTimeoutException(baseUrl + " timed out after " + timeout)));
      upstream = new TcpStream(network, client.getHost(), server, this::breakConnection);
      upstream.send(() -> acceptRequest(server));
    }
    return this::disconnectClient;
  }

  /** Closes the end of {@code killed}, as its operating system would. */
  void resetFrom(SimulatedProcess killed) {
    if (killed.equals(client)) {
      disconnectClient();
    } else if (exchange != null) {
      exchange.closeServer();
      exchange.downstream.send(this::resetClient);
    }
  }

  private void acceptRequest(Host serverHost) {
    TcpStream downstream =
        new TcpStream(network, serverHost, client.getHost(), this::breakConnection);
    SimulatedProcess server = serverHost.findProcess();
    if (server == null) {
      IOException refusal = new ConnectException(serverHost + " refused the connection");
      downstream.send(() -> client.deliver(() -> failClient(refusal)));
      return;
    }
    ServerExchange accepted = new ServerExchange(server, downstream);
    exchange = accepted;
    server.getConnections().add(this);
    server.deliver(() -> server.getRouter().dispatch(accepted));
  }

  private void breakConnection() {
    closeExchange();
    resetClient();
  }

  private void resetClient() {
    client.deliver(() -> failClient(new SocketException("connection reset")));
  }

  private void failClient(IOException cause) {
    if (clientOpen) {
      disconnectClient();
      if (cause instanceof ConnectException) {
        listener.onUnsent();
      }
      listener.onFailure(cause);
    }
  }

  /** A request that is in flight still arrives, before the server learns of the disconnect. */
  private void disconnectClient() {
    if (clientOpen && upstream != null) {
      upstream.send(this::closeExchange);
    }
    closeClient();
  }

  private void closeClient() {
    clientOpen = false;
    timeoutTimer.cancel();
    client.getConnections().remove(this);
  }

  private void closeExchange() {
    if (exchange != null && exchange.isOpen()) {
      exchange.closeServer();
      exchange.server.execute(exchange.disconnectListener);
    } else if (exchange != null) {
      exchange.closeServer();
    }
  }

  private final class ServerExchange implements HttpExchange {
    private final SimulatedProcess server;
    private final TcpStream downstream;
    private final List<Runnable> writableTasks = new ArrayList<>();
    private Runnable disconnectListener = () -> {};
    private int status;
    private int unconsumedCount;
    private boolean open = true;

    ServerExchange(SimulatedProcess server, TcpStream downstream) {
      this.server = server;
      this.downstream = downstream;
    }

    @Override
    public HttpRequest getRequest() {
      int pathIndex = baseUrl.indexOf('/', baseUrl.indexOf("//") + 2);
      String path = (pathIndex < 0 ? "" : baseUrl.substring(pathIndex)) + request.path();
      return new HttpRequest(
          request.method(), path, request.query(), request.headers(), request.body());
    }

    @Override
    public void respond(int responseStatus, Map<String, String> headers, byte[] body) {
      startStream(responseStatus, headers);
      write(body);
      end();
    }

    @Override
    public void startStream(int responseStatus, Map<String, String> headers) {
      if (isOpen()) {
        if (status != 0) {
          throw new IllegalStateException("the response already has status " + status);
        }
        status = responseStatus;
        Map<String, String> sentHeaders = new TreeMap<>(headers);
        sendToClient(() -> listener.onHeaders(responseStatus, sentHeaders));
      }
    }

    @Override
    public void write(byte[] chunk) {
      if (!isOpen()) {
        return;
      }
      checkStarted();
      // Splitting chunks exposes clients that rely on their boundaries.
      for (int from = 0; from < chunk.length; ) {
        boolean split = network.getRandom().nextInt(4) == 0;
        int to = split ? network.getRandom().nextInt(from, chunk.length) + 1 : chunk.length;
        byte[] part = Arrays.copyOfRange(chunk, from, to);
        sendToClient(() -> listener.onData(part));
        from = to;
      }
      network.observeResponse(
          new SentResponse(server.getHost(), client.getHost(), request, status, new Bytes(chunk)));
    }

    @Override
    public void end() {
      if (isOpen()) {
        checkStarted();
        closeServer();
        sendToClient(
            () -> {
              closeClient();
              listener.onEnd();
            });
      }
    }

    @Override
    public void setDisconnectListener(Runnable task) {
      disconnectListener = task;
    }

    @Override
    public void runWhenWritable(Runnable task) {
      writableTasks.add(task);
      notifyIfWritable();
    }

    @Override
    public boolean isOpen() {
      return open && server.isAlive();
    }

    void closeServer() {
      open = false;
      server.getConnections().remove(HttpConnection.this);
    }

    private void checkStarted() {
      if (status == 0) {
        throw new IllegalStateException("startStream was not called for " + request.path());
      }
    }

    private void sendToClient(Runnable notification) {
      unconsumedCount++;
      downstream.send(
          () -> {
            if (client.isAlive()) {
              client.deliver(() -> consume(notification));
            } else {
              closeServer();
            }
          });
    }

    private void consume(Runnable notification) {
      if (clientOpen) {
        unconsumedCount--;
        notifyIfWritable();
        notification.run();
      }
    }

    private void notifyIfWritable() {
      if (unconsumedCount > 0) {
        return;
      }
      for (Runnable task : writableTasks) {
        server.execute(
            () -> {
              if (isOpen()) {
                task.run();
              }
            });
      }
      writableTasks.clear();
    }
  }
}
