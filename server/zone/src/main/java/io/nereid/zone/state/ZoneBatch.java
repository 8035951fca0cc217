package io.nereid.zone.state;

/** A batch in a group's log, which is executed only under the key {@code generation}. */
public record ZoneBatch(int zone, int generation, Batch batch) {}
