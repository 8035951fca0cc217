package io.nereid.protocol.block;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import java.util.List;

/**
 * Hashes the successive books of one zone. It encodes only the links that changed, since a small
 * block touches few and the others have left the CPU cache. Not thread-safe.
 */
public final class BooksHasher {
  private static final Codec<LinkTotals> LINK_CODEC = Codec.of(LinkTotals.class);

  private final Encoder encodedLink = new Encoder();
  private List<LinkTotals> peers = List.of();
  private byte[] encodedPeers = new byte[0];

  /** Returns {@link Books#computeHash}. */
  @SuppressWarnings("ReferenceEquality") // Comparing the values would load every link.
  public Hash computeHash(Books books) {
    if (books.peers().size() != peers.size()) {
      peers = books.peers();
      encodedPeers = LINK_CODEC.toListCodec().encode(peers);
    }
    for (int zone = 0; zone < peers.size(); zone++) {
      if (books.peers().get(zone) != peers.get(zone)) {
        LINK_CODEC.write(encodedLink.reset(), books.peers().get(zone));
        int offset = encodedPeers.length - (peers.size() - zone) * encodedLink.size();
        System.arraycopy(encodedLink.getBuffer(), 0, encodedPeers, offset, encodedLink.size());
      }
    }
    peers = books.peers();
    return Domain.BOOKS.hashWith(
        out -> {
          books.titlesTotal().writeTo(out);
          books.exitPayoutsSeen().writeTo(out);
          LINK_CODEC.write(out, books.ledger());
          out.writeRaw(encodedPeers);
        });
  }
}
