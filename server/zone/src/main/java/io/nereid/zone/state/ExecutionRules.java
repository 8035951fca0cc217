package io.nereid.zone.state;

import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Ranges;

/**
 * The versions of the rules that turn batches into blocks. A log must replay to the same blocks in
 * every release, so a released version never changes: a change is a new constant, and its code runs
 * only if {@link ZoneState#getRules} is at least that constant.
 *
 * <p>A leader asks for a version in a batch once all replicas support it. The zone then signs it in
 * a block of its own, so that a rebuild from blocks follows the same rules.
 */
public enum ExecutionRules {
  /** The first release. Every chain starts here. */
  V1,
  /**
   * Signs a digest of the state in a key's first block and after each checkpoint, and revocations
   * of delegates.
   */
  V2,
  /** The digest of the state is collision-resistant. */
  V3,
  /** Cancellations of transfers in flight, grants, policies and splits. */
  V4;

  public static final ExecutionRules LATEST = values()[values().length - 1];

  public static ExecutionRules fromVersion(int version) {
    if (version > LATEST.getVersion()) {
      throw new NewerVersionException(
          "rules_version is " + version + ", but this release supports " + LATEST.getVersion());
    }
    Ranges.requirePositive("rules_version", version);
    return values()[version - 1];
  }

  @SuppressWarnings("EnumOrdinal")
  public int getVersion() {
    return ordinal() + 1;
  }

  public boolean isAtLeast(ExecutionRules other) {
    return compareTo(other) >= 0;
  }
}
