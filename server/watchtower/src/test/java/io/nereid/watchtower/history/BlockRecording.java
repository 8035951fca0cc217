package io.nereid.watchtower.history;

import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A file of valid blocks in rounds of one for each zone, which keeps them out of the heap. */
final class BlockRecording {

  private static final double CROSS_ZONE_SHARE = 0.7;

  private final DataInputStream input;

  BlockRecording(Path file) throws IOException {
    this.input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 20));
  }

  /** Each block also carries the arrivals and confirmations that the previous round produced. */
  static void writeFile(
      Path file,
      Genesis genesis,
      List<SigningKey> keys,
      int channelCount,
      int roundCount,
      double paymentsPerBlock)
      throws IOException {
    RandomGenerator random = new SplittableRandom(2);
    int zoneCount = keys.size();
    List<ScriptedZone> zones =
        IntStream.range(0, zoneCount)
            .mapToObj(zone -> new ScriptedZone(genesis, zone, keys.get(zone), channelCount, random))
            .toList();
    zones.forEach(zone -> zone.hasRandomPriorHashes = true);
    try (var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      for (int round = 0; round < roundCount; round++) {
        for (ScriptedZone zone : zones) {
          for (int count = (int) (paymentsPerBlock + random.nextDouble()); count > 0; count--) {
            int offset = random.nextDouble() < CROSS_ZONE_SHARE ? random.nextInt(1, zoneCount) : 0;
            zone.addPayment((zone.zone + offset) % zoneCount, "order-" + round);
          }
          ProvenBlock block = zone.signBlock();
          zone.discardPreviousBlock();
          block.extractDebitSegments().forEach((peer, it) -> zones.get(peer).addArrival(it));
          block
              .extractCreditSegments()
              .forEach((peer, it) -> zones.get(peer).addEntry(new Entry.Confirmation(it)));
          byte[] payload = BlockReleaser.encodeBlock(block.getBlock());
          output.writeInt(payload.length);
          output.write(payload);
        }
      }
    }
  }

  byte[] readPayload() throws IOException {
    byte[] payload = new byte[input.readInt()];
    input.readFully(payload);
    return payload;
  }
}
