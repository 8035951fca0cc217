package io.nereid.peer.api;

import io.nereid.peer.api.Operation.Priority;
import io.nereid.peer.api.Route.Renderer;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.IncomingDebits;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;
import java.util.stream.Stream;

/** The operations that only watchtowers serve, with the ids 40 to 49. */
public final class WatchtowerOperations {
  public static final Operation<AuditRead, AuditProof> READ_AUDIT =
      Operation.ofDocument(40, Priority.READ, AuditRead.class, AuditProof.class)
          .withRoute("GET", "/v1/audit", Renderer.DOCUMENT, AuditRead::parse);

  public static final Operation<BlockHashRead, BlockId> READ_BLOCK_HASH =
      Operation.ofDocument(41, Priority.READ, BlockHashRead.class, BlockId.class)
          .withRoute(
              "GET", "/v1/zones/{zone}/hashes/{height}", Renderer.DOCUMENT, BlockHashRead::parse);

  public static final Operation<DebitsRead, IncomingDebits> READ_INCOMING_DEBITS =
      Operation.of(42, Priority.READ, DebitsRead.class, IncomingDebits.class)
          .withRoute(
              "GET",
              "/v1/channels/{address}/incoming-debits",
              Renderer.ofRead(IncomingDebits.class),
              DebitsRead::parse);

  /**
   * Asks for the cut of {@code epoch}.
   *
   * @param epoch 0 for the newest cut, or for the next one if {@code isNext}
   */
  public record AuditRead(long epoch, boolean isNext) {
    private static AuditRead parse(HttpRequest request, List<String> path) {
      String after = request.query().get("after");
      if (after != null && request.query().containsKey("epoch")) {
        throw new MalformedException("epoch and after are both present, expected at most one");
      } else if (after != null && !after.equals("now")) {
        throw new MalformedException("after is '" + after + "', expected 'now'");
      }
      return new AuditRead(
          PageQuery.parsePositive(request, "epoch", 0, Long.MAX_VALUE), after != null);
    }
  }

  public record BlockHashRead(int zone, long height) {
    public BlockHashRead {
      Ranges.requirePositive("height", height);
    }

    private static BlockHashRead parse(HttpRequest request, List<String> path) {
      return new BlockHashRead(
          parseZone(path.getFirst()), Ranges.parse("height", path.get(1), 1, Long.MAX_VALUE));
    }
  }

  /** Asks for the debits among {@code ids} that {@code zone} has signed to the reader's channel. */
  public record DebitsRead(HistoryOperations.HistoryRead history, int zone, List<Hash> ids) {
    public DebitsRead {
      Ranges.require("the number of ids", ids.size(), 1, IncomingDebits.MAX_ID_COUNT);
    }

    private static DebitsRead parse(HttpRequest request, List<String> path) {
      int zone = parseZone(request.query().getOrDefault("zone", ""));
      List<Hash> ids =
          Stream.of(request.query().getOrDefault("ids", "").split(",")).map(Hash::parse).toList();
      return new DebitsRead(HistoryOperations.HistoryRead.parse(request, path), zone, ids);
    }
  }

  private WatchtowerOperations() {}

  static int parseZone(String text) {
    return (int) Ranges.parse("zone", text, 0, Genesis.MAX_ZONES - 1);
  }
}
