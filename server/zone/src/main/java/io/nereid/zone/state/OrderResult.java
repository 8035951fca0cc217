package io.nereid.zone.state;

/** A decision, and the index of its entry in the batch's last block if it has one. */
public record OrderResult(OrderDecision decision, int entryIndex) {}
