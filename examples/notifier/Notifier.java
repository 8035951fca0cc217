import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.nereid.client.Connection;
import io.nereid.client.rpc.FeedCursor;
import io.nereid.client.rpc.ServiceClient;
import io.nereid.crypto.Ed25519;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.UnconfirmedEvidenceException;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.KeyFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Follows every zone's feed, and writes one line for each payment to the outbox of its payee's
 * zone. A push service sends the lines that the zone's checkpoint covers.
 *
 * <p>Usage: {@code Notifier CLIENT_JSON FEED_KEY_FILE OUTPUT_DIRECTORY}
 */
public final class Notifier {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long POLL_MILLIS = 200;

  record Notification(
      Address payee, long creditSequence, Hash id, long amount, String reference, long time) {}

  /** One atomic write moves both, so a restart neither skips nor repeats a notification. */
  record Checkpoint(FeedCursor cursor, long outboxBytes) {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 3) {
      System.err.println("usage: Notifier CLIENT_JSON FEED_KEY_FILE OUTPUT_DIRECTORY");
      System.exit(2);
    }
    // With --add-modules=jdk.incubator.vector, this makes each signature several times cheaper.
    Ed25519.startBatchWarmUp();
    Connection connection = Connection.open(ClientConfig.load(Path.of(arguments[0])));
    ServiceClient feed =
        new ServiceClient(connection.getNetwork(), KeyFiles.read(Path.of(arguments[1])));
    Path directory = Files.createDirectories(Path.of(arguments[2]));
    int zoneCount = connection.await(() -> connection.getNetwork().fetchZoneCount(TIMEOUT));
    for (int index = 0; index < zoneCount; index++) {
      int zone = index;
      new Thread(
              () -> {
                try {
                  followZone(connection, feed, directory, zone);
                } catch (IOException | InterruptedException | RuntimeException e) {
                  System.err.println("zone " + zone + ": " + e);
                  System.exit(1);
                }
              })
          .start();
    }
  }

  private static void followZone(
      Connection connection, ServiceClient feed, Path directory, int zone)
      throws IOException, InterruptedException {
    Path checkpointFile = directory.resolve("zone-" + zone + ".checkpoint.json");
    Checkpoint checkpoint =
        Files.exists(checkpointFile)
            ? JsonFiles.read(checkpointFile, Checkpoint.class)
            : new Checkpoint(FeedCursor.createInitial(zone), 0);
    FeedCursor cursor = checkpoint.cursor();
    try (FileChannel outbox =
        FileChannel.open(directory.resolve("zone-" + zone + ".jsonl"), CREATE, WRITE)) {
      outbox.truncate(checkpoint.outboxBytes()).position(checkpoint.outboxBytes());
      while (true) {
        List<ProvenBlock> blocks = readBlocks(connection, feed, cursor);
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (ProvenBlock block : blocks) {
          cursor = cursor.advanceTo(block.getHeader());
          appendNotifications(block, lines);
        }
        for (ByteBuffer bytes = ByteBuffer.wrap(lines.toByteArray()); bytes.hasRemaining(); ) {
          outbox.write(bytes);
        }
        if (!blocks.isEmpty()) {
          outbox.force(false);
          JsonFiles.write(checkpointFile, new Checkpoint(cursor, outbox.position()));
        }
        boolean isBehind =
            !blocks.isEmpty()
                && blocks.get(blocks.size() - 1).getHeader().time()
                    < System.currentTimeMillis() - 2 * POLL_MILLIS;
        Thread.sleep(isBehind ? 0 : POLL_MILLIS);
      }
    }
  }

  /** Returns no block during an outage, or while the zone's key is retired. */
  private static List<ProvenBlock> readBlocks(
      Connection connection, ServiceClient feed, FeedCursor cursor) {
    try {
      return connection.await(() -> feed.readBlocks(cursor, TIMEOUT));
    } catch (UnconfirmedEvidenceException e) {
      return List.of();
    } catch (ApiException e) {
      if (e.getError().code() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return List.of();
    }
  }

  /** A credit is in a released block of the payee's zone exactly when the payment is final. */
  private static void appendNotifications(ProvenBlock block, ByteArrayOutputStream lines) {
    for (Entry entry : block.getBlock().entries()) {
      if (entry instanceof Entry.Credit credit) {
        Transfer terms = credit.transfer().terms();
        lines.writeBytes(
            Json.encode(
                new Notification(
                    terms.recipient(),
                    credit.opening().creditSequence(),
                    credit.transfer().id(),
                    terms.amount(),
                    terms.reference(),
                    block.getHeader().time())));
        lines.write('\n');
      }
    }
  }
}
