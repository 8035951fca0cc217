package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.CertificateAuthority;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** Event loops and certificates for tests on real loopback sockets. */
final class NettyFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(20);
  static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);
  static final CertificateAuthority AUTHORITY = CertificateAuthority.generate(Instant.now());

  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final List<NettyEventLoop> loops = new ArrayList<>();

  static TlsCredentials issue(CertificateAuthority authority, NodeId node, String host) {
    return authority.issue(node, List.of(host), Instant.now(), Duration.ofDays(1));
  }

  /** Returns the JDK's TLS client, which trusts {@link #AUTHORITY}. */
  static SSLSocketFactory createSocketFactory() throws GeneralSecurityException, IOException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    authorities.setCertificateEntry("authority", AUTHORITY.getCertificate());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, trust.getTrustManagers(), null);
    return client.getSocketFactory();
  }

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(element).as("an element within %s", TIMEOUT).isNotNull();
    return element;
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("condition within %s", TIMEOUT).isNegative();
      Thread.sleep(10);
    }
  }

  static long readMetric(NettyEventLoop loop, PrometheusMetrics metrics, String name) {
    return loop.call(metrics::render)
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToLong(line -> Long.parseLong(line.substring(name.length() + 1)))
        .findFirst()
        .orElseThrow();
  }

  NettyEventLoop startLoop() {
    NettyEventLoop loop = NettyEventLoop.start("test", 2, failures::add);
    loops.add(loop);
    return loop;
  }

  @Override
  public void close() {
    loops.forEach(NettyEventLoop::close);
    assertThat(failures).isEmpty();
  }
}
