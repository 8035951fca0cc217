package io.nereid.protocol.api;

import io.nereid.protocol.core.Int128;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a replica's {@code GET /v1/status}.
 *
 * @param caughtUp false until the start-up guard has passed
 * @param height the last block that this replica has applied
 * @param releasedHeight the last block that it knows two watchtowers to hold
 * @param pendingTransfers debits whose countersignature is not in a block yet
 * @param debitCount all the debits that the zone has signed
 * @param reportingPeerCount the other replicas that it has heard from in the last 5 s
 * @param quorumWatchtowers on a leader, the watchtowers that answer it and of which any two release
 *     a block
 * @param silentReplicas the replicas of other groups that it has not heard from in the last 5 s
 * @param heardGatewayCount the gateways that it has heard from in the last 5 s
 */
public record ReplicaStatus(
    String node,
    int zone,
    int generation,
    boolean leader,
    @Nullable String leaderUrl,
    boolean caughtUp,
    long height,
    long releasedHeight,
    long epoch,
    long ledgerHeight,
    long zoneTime,
    int channelCount,
    long debitCount,
    long pendingTransfers,
    Int128 titlesTotal,
    @Nullable Integer reportingPeerCount,
    @Nullable List<String> quorumWatchtowers,
    @Nullable List<String> silentReplicas,
    @Nullable Integer heardGatewayCount) {}
