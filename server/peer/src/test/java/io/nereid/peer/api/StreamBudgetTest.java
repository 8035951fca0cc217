package io.nereid.peer.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamBudgetTest {
  private final StreamBudget budget = new StreamBudget(Runnable::run);
  private final List<String> started = new ArrayList<>();

  @Test
  void admitsInOrderWhileThereIsRoom() {
    budget.acquire(StreamBudget.MAX_RECORDS - 1, () -> started.add("first"));
    budget.acquire(500, () -> started.add("second"));
    budget.acquire(1, () -> started.add("third"));
    assertThat(started).containsExactly("first");

    budget.release(StreamBudget.MAX_RECORDS - 1);
    assertThat(started).containsExactly("first", "second", "third");
  }
}
