package io.nereid.watchtower.history.log;

import io.nereid.peer.watchtower.QueryTopics.StoredRevocation;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.log.IndexKeys.Kind;
import io.nereid.watchtower.index.IndexKey;
import io.nereid.watchtower.index.RecordArray;

/** Derives the index records of a log note. */
public final class NoteIndexer {
  private NoteIndexer() {}

  /** Returns the records of {@code note}, which is at {@code position} of the log. */
  public static RecordArray indexNote(IndexKeys keys, LogNote note, long position) {
    RecordArray records = new RecordArray(1);
    switch (note) {
      case LogNote.Replacement(int zone, long height, _) ->
          records.add(keys.getZoneKey(Kind.REPLACEMENTS, zone, height), position, position, 0);
      case LogNote.Evidence evidence -> {
        Inclusion inclusion = evidence.getInclusion();
        records.add(
            keys.getZoneKey(
                Kind.EVIDENCE,
                inclusion.header().zone(),
                inclusion.header().height(),
                inclusion.index()),
            position,
            position,
            0);
      }
      case LogNote.SealedRevocation(
              StoredRevocation(Revocation revocation, boolean revokesAll)) -> {
        Address channel = revocation.terms().channel();
        IndexKey key = keys.getRevocationKey(revocation.terms());
        records.add(key, position, position, 0);
        records.add(
            keys.getZoneKey(Kind.SEALED_REVOCATIONS, channel.zone()), position, position, 0);
        Kind kind = revokesAll ? Kind.ALL_DELEGATES_REVOKED : Kind.CHANNEL_REVOCATIONS;
        int delegateHash = (int) key.high() & Integer.MAX_VALUE;
        records.add(keys.getChannelKey(kind, channel, null), position, position, delegateHash);
      }
      case LogNote.ConvertedOutline(_, int zone, long height) ->
          records.add(keys.getZoneKey(Kind.CONVERTED_OUTLINES, zone), height, position, 0);
      case LogNote.Released _, LogNote.BooksAt _, LogNote.OutlineV1 _ -> {}
    }
    return records;
  }
}
