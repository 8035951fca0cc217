package io.nereid.testkit.bench;

import io.nereid.client.submit.SubmitterOptions;
import io.nereid.testkit.load.Shard;
import io.nereid.testkit.load.Workload;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How to run a benchmark.
 *
 * @param seed selected the payments of {@code workload}
 * @param keySeed selects the accounts' keys
 * @param keepsBalances whether an account keeps a balance of at least half its initial one
 * @param coordinator where shard 0 listens for the others; null if there is one shard
 * @param startAt the earliest start of the warm-up; null for as soon as every shard is ready
 * @param loopCount the generator's event loops
 * @param firstMerchant the hot merchant's account, which the other merchants follow. Only those of
 *     {@code clients} that listen use it
 * @param historyRate the cold pages a second that are read in the middle half, or null
 * @param killLeader whether to kill the busiest zone's leader halfway
 */
public record BenchOptions(
    Workload workload,
    long seed,
    long keySeed,
    boolean keepsBalances,
    SubmitterOptions submitter,
    Shard shard,
    @Nullable InetSocketAddress coordinator,
    @Nullable Instant startAt,
    int loopCount,
    Clients clients,
    int firstMerchant,
    @Nullable Double historyRate,
    boolean killLeader,
    @Nullable Path resultsFile,
    @Nullable Path balancesFile) {
  /** Who pays, and who verifies the credits. */
  public enum Clients {
    /** Submitters send batches, and no merchant listens. */
    BATCH,
    /** Like {@link #BATCH}, but the hot merchant listens through a gateway. */
    STREAM,
    /** Each payment is a wallet's visit, and every merchant listens. */
    WALLETS
  }
}
