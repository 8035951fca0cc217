package io.nereid.cluster;

import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.VersionRange;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** A connection to a node's peer port, which presents any certificate or none. */
final class RawPeer implements AutoCloseable {
  private static final int LANE_MARKER = 1;
  private static final int GREETING_MARKER = -2;
  private static final long PROCESS_ID = 1;
  private static final int FRAME_HEADER_BYTES = Byte.BYTES + 2 * Short.BYTES;

  private final Socket socket;
  private final Hash networkId;
  private final int sourceZone;
  private final int destinationZone;
  private boolean hasGreeted;

  RawPeer(
      Topology.Node node,
      boolean usesLane,
      Hash networkId,
      X509Certificate authority,
      @Nullable TlsCredentials credentials)
      throws IOException, GeneralSecurityException {
    this.networkId = networkId;
    this.sourceZone =
        credentials == null ? 0 : TlsCredentials.getNodeId(credentials.certificate()).zone();
    this.destinationZone = node.name().zone();
    char[] password = new char[0];
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("authority", authority);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    if (credentials != null) {
      store.setKeyEntry(
          "node", credentials.key(), password, new Certificate[] {credentials.certificate()});
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, password);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    Socket plain = new Socket(node.host(), node.peerPort());
    if (usesLane) {
      plain.getOutputStream().write(LANE_MARKER);
    }
    socket = context.getSocketFactory().createSocket(plain, node.host(), node.peerPort(), true);
  }

  void sendFrame(int topicId, byte[] payload) throws IOException {
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    if (!hasGreeted) {
      hasGreeted = true;
      out.writeInt(GREETING_MARKER);
      out.writeShort(Long.BYTES + 2 * Short.BYTES + Hash.BYTES);
      out.writeLong(PROCESS_ID);
      out.writeShort(VersionRange.SUPPORTED.min());
      out.writeShort(VersionRange.SUPPORTED.max());
      out.write(networkId.toBytes());
    }
    out.write(
        new Encoder()
            .writeInt(FRAME_HEADER_BYTES + payload.length)
            .writeByte(topicId)
            .writeShort(sourceZone)
            .writeShort(destinationZone)
            .writeRaw(payload)
            .toByteArray());
    out.flush();
  }

  /**
   * Returns the next payload of {@code topicId}, or empty after {@code timeout}.
   *
   * @throws IOException if the node closes the connection
   */
  Optional<byte[]> readFrame(int topicId, Duration timeout) throws IOException {
    long deadline = System.nanoTime() + timeout.toNanos();
    DataInputStream in = new DataInputStream(socket.getInputStream());
    try {
      while (deadline - System.nanoTime() > 0) {
        socket.setSoTimeout(1 + (int) Math.max(0, (deadline - System.nanoTime()) / 1_000_000));
        int length = in.readInt();
        if (length == GREETING_MARKER) {
          in.skipNBytes(in.readUnsignedShort());
          continue;
        }
        byte[] frame = in.readNBytes(length);
        if (frame.length > 0 && frame[0] == topicId) {
          return Optional.of(Arrays.copyOfRange(frame, FRAME_HEADER_BYTES, frame.length));
        }
        // A node closes a connection that stays silent, so each frame gets a heartbeat.
        socket.getOutputStream().write(new byte[Integer.BYTES]);
      }
      return Optional.empty();
    } catch (SocketTimeoutException e) {
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
