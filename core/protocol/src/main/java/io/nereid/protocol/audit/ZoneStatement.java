package io.nereid.protocol.audit;

/** One zone's part of an {@link AuditProof}. */
public record ZoneStatement(ZonePosition position, ExitAttestation exits) {}
