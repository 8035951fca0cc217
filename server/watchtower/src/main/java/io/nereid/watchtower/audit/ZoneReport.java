package io.nereid.watchtower.audit;

import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.audit.ZonePosition;
import org.jspecify.annotations.Nullable;

/**
 * What one watchtower knows about a zone at the end of an epoch.
 *
 * @param position absent while the watchtower is recovering the zone's blocks, or its history lags
 * @param closedEpoch if the position is not a checkpoint, the last epoch that the zone has closed
 * @param exits absent until the watchtower has compared every payout up to the epoch; it may
 *     include later ones
 */
record ZoneReport(
    @Nullable ZonePosition position, long closedEpoch, @Nullable ExitAttestation exits) {}
