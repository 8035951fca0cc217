package io.nereid.watchtower.index;

/** An archived block that no node supplied to a rebuild, which therefore omits its whole zone. */
public record LostBlock(int zone, long height) {}
