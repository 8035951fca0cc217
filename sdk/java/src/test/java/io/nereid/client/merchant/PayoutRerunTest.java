package io.nereid.client.merchant;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Amounts;
import io.nereid.client.TestWallet;
import io.nereid.harness.SimulatedCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A payout file that has been through other programs pays nobody twice. */
class PayoutRerunTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(8);
  private final TestWallet employer = new TestWallet(cluster, 0).fund(100_000);
  private final TestWallet payee = new TestWallet(cluster, 1);
  private final Amounts amounts = new Amounts(cluster.getGenesis().currency());
  private final StringWriter results = new StringWriter();

  @TempDir Path directory;

  @Test
  void resultsFileRepeatsNoPayment() throws IOException {
    runPayout(employer, "@,1.00,1042\n@,2.00,=a;+b\n@,3.00,'quoted");
    PayoutPlan rerun = runFile(employer, results.toString());

    assertThat(rerun.problems()).isEmpty();
    assertThat(rerun.alreadyPaidCount()).isEqualTo(3);
    assertThat(payee.getBalance()).isEqualTo(600);
  }

  @ParameterizedTest
  @CsvSource({
    "000451,451",
    "451,000451",
    "2027-01-05,1/5/2027",
    "salary,Salary",
    "wahr,TRUE",
    "1,VRAI"
  })
  void rewrittenReferenceStopsTheRun(String paid, String rewritten) throws IOException {
    runPayout(employer, "@,1.00," + paid);

    for (TestWallet wallet : List.of(employer, employer.restoreFromKey())) {
      assertThat(runPayout(wallet, "@,5.00,new\n@,1.00," + rewritten).problems())
          .singleElement()
          .asString()
          .contains("line 3", "'" + paid + "'", "'" + rewritten + "'");
    }
    assertThat(payee.getBalance()).isEqualTo(100);
  }

  @Test
  void nearDuplicatesInOneFileStopTheRun() throws IOException {
    assertThat(runPayout(employer, "@,1.00,007\n@,1.00,7").problems())
        .singleElement()
        .asString()
        .contains("'007' in line 2");
    assertThat(payee.getBalance()).isZero();
  }

  @Test
  void sortedBatchPaysOnlyItsNewRows() throws IOException {
    runPayout(employer, "@,3.00,\n@,2.00,\n@,3.00,");
    PayoutPlan rerun = runPayout(employer, "@,1.00,\n@,2.00,\n@,3.00,\n@,3.00,");

    assertThat(rerun.alreadyPaidCount()).isEqualTo(3);
    assertThat(payee.getBalance()).isEqualTo(900);
    assertThat(runPayout(employer, "@,1.00,\n@,2.50,\n@,3.00,\n@,3.00,").problems())
        .singleElement()
        .asString()
        .contains("already paid with 2.00");
  }

  private PayoutPlan runPayout(TestWallet wallet, String rows) throws IOException {
    return runFile(
        wallet, "recipient,amount,reference\n" + rows.replace("@", payee.getAddress().toString()));
  }

  private PayoutPlan runFile(TestWallet wallet, String content) throws IOException {
    List<PayoutRow> rows =
        PayoutFile.read(
            Files.writeString(directory.resolve("payouts.csv"), content),
            new PayoutFile.Options(
                amounts, Amounts.DecimalSeparator.UNKNOWN, StandardCharsets.UTF_8, "january"));
    PayoutPlan plan = wallet.join(PayoutPlan.compute(wallet.getCore(), rows, TIMEOUT));
    if (plan.problems().isEmpty()) {
      PayoutRun.writeCsv(
          wallet.join(PayoutRun.start(wallet.getCore(), rows, plan, TIMEOUT, _ -> {})),
          amounts,
          results);
    }
    return plan;
  }
}
