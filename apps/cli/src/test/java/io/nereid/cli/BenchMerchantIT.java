package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class BenchMerchantIT extends ReleaseArchiveFixture {
  @Test
  void recordsEachOrderOnceAcrossTakeoverAndRestart() throws Exception {
    Run run =
        startProcess(
            "./nereid bench merchant --rate 10 --warm-up 0s --duration 4s --payout-rows 50 --backlog 60 --history 1000");

    assertThat(run.waitForOutput(0)).contains("Each of 101 orders was recorded once.");
  }

  @Test
  void chargesEachSubscriberOnce() throws Exception {
    Run run = startProcess("./nereid bench subscriptions --subscribers 20 --lead-time 20s");

    assertThat(run.waitForOutput(0)).contains("Each of 20 subscribers was charged once.");
  }
}
