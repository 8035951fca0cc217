package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.runtime.http.HttpResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ZoneReadsTest extends ZoneFixture {
  @Test
  void reportsNoConflictForAFinalTransferWhenTheSequenceIsMissing() {
    pay(alice, bob, 1);
    Submission second = alice.sign(bob, 2);
    assertThat(alice.submit(second)).isInstanceOf(Outcome.Final.class);

    HttpResponse response = alice.read("/transfers/" + second.transfer().id(), Map.of());
    assertThatThrownBy(() -> response.decodeJson(Outcome.class))
        .hasMessage("the query parameter sequence is missing");
  }
}
