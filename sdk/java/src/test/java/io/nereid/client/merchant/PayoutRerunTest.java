package io.nereid.client.merchant;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Amounts;
import io.nereid.client.TestWallet;
import io.nereid.harness.SimulatedCluster;
import io.nereid.simulator.Host;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
  private String batchName = "january";
  private Runnable beforeRun = () -> {};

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
    "INV 001,INV001",
    "5 stycznia 2027,05.01.2027",
    "indennit\u00e0,indennit\u00c3",
    "10%,0.1",
    "0.1,10%",
    "1 1/2,1.5",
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

  @Test
  void batchRowIsFoundAfterItsUnpaidPredecessorsAreDeleted() throws IOException {
    employer.pay(payee, 200, "january/40");

    for (TestWallet wallet : List.of(employer, employer.restoreFromKey())) {
      for (String row : List.of("@,2.00,", "@,2.50,")) {
        assertThat(runPayout(wallet, row).problems())
            .singleElement()
            .asString()
            .contains("may have been paid as 'january/40'");
      }
      assertThat(runPayout(wallet, "@,2.00,january/40").alreadyPaidCount()).isEqualTo(1);
    }
    assertThat(payee.getBalance()).isEqualTo(200);
  }

  @Test
  void batchDoesNotTakeAReferenceThatAnotherRowNames() throws IOException {
    runPayout(employer, "@,2.00,january/7");

    assertThat(runPayout(employer, "@,2.00,january/7\n@,2.00,").problems()).isEmpty();
    assertThat(payee.getBalance()).isEqualTo(400);
  }

  @Test
  void rowsOfOneBatchAreNoNearDuplicates() throws IOException {
    employer.pay(payee, 1, "january/2");

    assertThat(runPayout(employer, "@,0.01,\n".repeat(1_902)).problems()).isEmpty();
    assertThat(payee.getBalance()).isEqualTo(1_902);
  }

  /** Earlier releases signed the first text for the cell in the second. */
  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {"no 12,no\u00a012", "'007,'007"})
  void unchangedRowThatAnEarlierReleasePaidIsSkipped(String paid, String cell) throws IOException {
    employer.pay(payee, 100, paid);

    assertThat(runPayout(employer, "@,1.00," + cell).alreadyPaidCount()).isEqualTo(1);
    assertThat(payee.getBalance()).isEqualTo(100);
  }

  @Test
  void batchThatTheFirstReleasePaidWithAnUntrimmedNameIsSkipped() throws IOException {
    employer.pay(payee, 300, "salaries");
    employer.pay(payee, 400, "salaries /2");
    batchName = "salaries ";

    assertThat(runPayout(employer, "@,3.00,\n@,4.00,").alreadyPaidCount()).isEqualTo(2);
    assertThat(payee.getBalance()).isEqualTo(700);
  }

  @Test
  void unknownRowsAreMatchedLikePaidOnes() throws IOException {
    employer.pay(payee, 1, "first");
    cluster.listReplicas(0).forEach(Host::crash);
    employer.startPayment(payee, 100, "january");
    employer.startPayment(payee, 500, "007");
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    employer.getHost().restart();
    cluster.listReplicas(0).forEach(Host::start);

    PayoutPlan plan = runPayout(employer, "@,2.00,\n@,1.00,\n@,5.00,7");
    assertThat(employer.getCore().listUnresolvedPayments()).hasSize(2);
    assertThat(plan.problems()).singleElement().asString().contains("line 4", "'007'");
    runPayout(employer, "@,2.00,\n@,1.00,");
    assertThat(employer.getPayment(payee, "january").debit().terms().amount()).isEqualTo(100);
    assertThat(payee.getBalance()).isEqualTo(301);
  }

  @Test
  void resultsListTheRowsThatWereNotStarted() throws IOException {
    runPayout(employer, "@,0.07,");
    results.getBuffer().setLength(0);
    beforeRun = () -> cluster.listReplicas(0).forEach(Host::crash);

    runPayout(employer, "@,0.01,\n".repeat(2_100) + "@,0.07,");
    List<String> lines = results.toString().lines().skip(1).toList();
    assertThat(lines).hasSize(2_101);
    assertThat(lines.get(2_099)).contains(",0.01,january/2101,not_sent,");
    assertThat(lines.getLast()).contains(",0.07,january,final,true,");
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
                amounts, Amounts.DecimalSeparator.UNKNOWN, StandardCharsets.UTF_8, batchName));
    PayoutPlan plan = wallet.join(PayoutPlan.compute(wallet.getCore(), rows, TIMEOUT));
    if (plan.problems().isEmpty()) {
      beforeRun.run();
      PayoutRun.writeCsv(
          wallet.join(PayoutRun.start(wallet.getCore(), rows, plan, TIMEOUT, _ -> {})),
          amounts,
          results);
    }
    return plan;
  }
}
