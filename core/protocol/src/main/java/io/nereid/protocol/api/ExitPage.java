package io.nereid.protocol.api;

import java.util.List;

/** A zone's exits in the order of inclusion. It had {@code exitCount} at block {@code height}. */
public record ExitPage(List<ExitView> exits, long exitCount, long height) {
  public static final int MAX_EXITS = 2_000;
}
