package io.nereid.testrunner;

import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.engine.UniqueId;

/**
 * Runs every n-th test of a class, counting each invocation of a parameterized test. JUnit's order
 * is deterministic, so the shards are disjoint. {@link Summary} checks that they are complete.
 */
public final class ShardCondition implements ExecutionCondition {
  static final String INDEX_PROPERTY = "nereid.shard.index";
  static final String COUNT_PROPERTY = "nereid.shard.count";
  static final String SKIP_REASON = "runs in another shard";

  private static final Set<String> TEST_SEGMENT_TYPES =
      Set.of("method", "test-template-invocation", "test-factory");

  private final AtomicInteger testCount = new AtomicInteger();

  /** JUnit's service loader calls this. */
  public ShardCondition() {}

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    String segmentType = UniqueId.parse(context.getUniqueId()).getLastSegment().getType();
    return TEST_SEGMENT_TYPES.contains(segmentType)
            && testCount.getAndIncrement() % Integer.getInteger(COUNT_PROPERTY, 1)
                != Integer.getInteger(INDEX_PROPERTY, 0)
        ? ConditionEvaluationResult.disabled(SKIP_REASON)
        : ConditionEvaluationResult.enabled(null);
  }
}
