package io.nereid.testkit.chaos.exit;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.testkit.chaos.ChaosReport;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Scenarios;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Apart from {@link ExitScenariosIT}, so that the two can run concurrently. */
class GrantsInSealedZoneIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"grants-sealed", "grants-lost"})
  void paysThePayerAndThePayeeExactly(String name) {
    Scenario scenario = Scenarios.findScenario(name, ExitScenariosIT.createOptions(1_000, 50));

    ChaosReport report = ExitScenariosIT.runScenario(directory, name, 2, scenario);

    assertThat(report.violations()).isEmpty();
    assertThat(report.measurements().get("exits_paid_exactly").longValue()).isEqualTo(1);
  }
}
