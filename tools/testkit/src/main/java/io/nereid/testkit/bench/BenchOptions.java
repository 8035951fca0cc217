package io.nereid.testkit.bench;

import io.nereid.client.submit.SubmitterOptions;
import io.nereid.testkit.load.Shard;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How to run a benchmark.
 *
 * @param seed selects the accounts' keys
 * @param startAt when the warm-up starts; null for as soon as the accounts are funded
 * @param loopCount the generator's event loops
 * @param firstMerchant if not null, each payment is a wallet's visit, and the accounts from this
 *     one on listen
 * @param killLeader whether to kill the busiest zone's leader halfway
 */
public record BenchOptions(
    Workload workload,
    long seed,
    SubmitterOptions submitter,
    Shard shard,
    @Nullable Instant startAt,
    int loopCount,
    @Nullable Integer firstMerchant,
    boolean killLeader,
    @Nullable Path resultsFile,
    @Nullable Path balancesFile) {}
