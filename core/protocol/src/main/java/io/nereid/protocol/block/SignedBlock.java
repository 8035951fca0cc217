package io.nereid.protocol.block;

import io.nereid.protocol.codec.Codec;
import java.util.List;

/** A block as watchtowers store it. It holds openings, so only a feed key may read it. */
public record SignedBlock(SignedHeader signedHeader, List<Entry> entries) {
  private static final Codec<SignedHeader> HEADER_CODEC = Codec.of(SignedHeader.class);

  public static final Codec<SignedBlock> CUSTOM_CODEC =
      Codec.from(
          (out, block) -> {
            HEADER_CODEC.write(out, block.signedHeader);
            EntryListCodec.writeEntries(out, block.entries);
          },
          in -> new SignedBlock(HEADER_CODEC.read(in), EntryListCodec.readEntries(in)));

  public BlockHeader header() {
    return signedHeader.header();
  }
}
