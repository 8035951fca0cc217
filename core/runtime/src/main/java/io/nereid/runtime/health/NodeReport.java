package io.nereid.runtime.health;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.metrics.HealthChecks;
import io.nereid.runtime.net.VersionRange;
import java.util.List;

/**
 * The body of {@code GET /v1/node}: what a process measures about itself, whatever its role.
 *
 * @param startTime when the process started, in Unix milliseconds
 * @param time the node's clock, in Unix milliseconds
 * @param zoneCount the zones of the topology with which the process started
 * @param assignmentDigest identifies each zone's watchtowers in that topology
 */
public record NodeReport(
    long startTime,
    long time,
    VersionRange peerVersions,
    int zoneCount,
    Hash assignmentDigest,
    List<HealthChecks.Failure> failures) {}
