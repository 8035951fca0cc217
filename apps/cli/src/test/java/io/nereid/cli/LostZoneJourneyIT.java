package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.FreePorts;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A wallet's owner loses the zone and pays again, with the launcher and a network from {@code
 * init}.
 */
@Timeout(400)
class LostZoneJourneyIT extends ReleaseArchiveFixture {
  @Test
  void ownerExitsDepositsThePayoutInAnotherZoneAndPaysAgain() throws Exception {
    Map<NodeId, Run> nodes = startNetwork();
    runWallet(0, "create -w old --zone 0");
    runWallet(0, "create -w shop --zone 1");
    String shop = runWallet(0, "address -w shop").strip();
    runWallet(0, "deposit -w old 100 --from deployment/operator/treasury.key --timeout 2m");
    // The shell makes the bytes, so that the test's own locale cannot change them.
    String payRent = "pay -w old " + shop + " 10 -r \"$(printf 'Miete-M\\303\\244rz')\"";
    runWallet(0, payRent);
    assertThat(runInLocale("LC_ALL=C", 0, payRent)).contains("paid earlier");
    assertThat(runInLocale("LC_ALL= LANG=C.UTF-8 LC_TIME=xx_XX", 0, payRent))
        .contains("paid earlier");
    Run merchant = startInLocale("LC_ALL=C", "merchant serve -w shop --port 0");
    merchant.waitUntilPrinted("Merchant API");
    merchant.process().destroyForcibly().waitFor();

    NodeId.listReplicas(0).forEach(replica -> nodes.get(replica).process().destroyForcibly());
    runWallet(0, "exit -w old --yes");
    assertThat(runWallet(0, "exit-status -w old --wait 3m")).contains("has paid 90.00 EUR");
    assertThat(runWallet(0, "balance -w old --offline")).startsWith("0.00 EUR");
    assertThat(runWallet(6, "deposit -w old 90 --json")).contains("zone_sealed");
    assertThat(runWallet(1, "create -w new --zone 0")).contains("is sealed");

    runWallet(0, "create -w new");
    runWallet(0, "deposit -w new 50 --from old/key.json");
    runWallet(0, "pay -w new " + shop + " 50");
    runWallet(0, "restore -w moved --key old/key.json --zone 1");
    runWallet(0, "deposit -w moved 40");
    assertThat(runWallet(0, payRent.replace("-w old", "-w moved"))).contains("paid earlier");
    runWallet(0, "pay -w moved " + shop + " 40");
    assertThat(runWallet(0, "balance -w shop")).startsWith("100.00 EUR");
  }

  private Map<NodeId, Run> startNetwork() throws Exception {
    // Linux routes all of 127.0.0.0/8 to loopback, which gives each node a host of its own.
    int port = FreePorts.findRange(2);
    IntFunction<String> machine =
        host ->
            "{\"host\": \"127.0.0.%d\", \"peer_port\": %d, \"http_port\": %d}"
                .formatted(host, port, port + 1);
    IntFunction<String> triple =
        first -> IntStream.range(first, first + 3).mapToObj(machine).toList().toString();
    Files.writeString(
        directory.resolve("topology.json"),
        """
        {"name": "test", "currency": {"code": "EUR", "decimals": 2}, "treasury_balance": 1000000,
         "bond": 100000, "block_interval_millis": 200, "challenge_window": 100, "https_on_loopback": true,
         "ledger": %s, "watchtowers": %s, "zones": [{"replicas": %s}, {"replicas": %s}]}
        """
            .formatted(machine.apply(1), triple.apply(2), triple.apply(5), triple.apply(8)));
    startProcess("./nereid init").waitForOutput(0);
    Map<NodeId, Run> nodes = new HashMap<>();
    for (NodeId node : ClientConfig.load(directory.resolve("deployment")).topology().listNames()) {
      nodes.put(node, startNode(node, " --data-dir data/" + node));
    }
    waitUntilHealthy();
    return nodes;
  }

  private String runWallet(int expectedExitCode, String arguments) throws Exception {
    return runInLocale("LC_ALL=C.UTF-8", expectedExitCode, arguments);
  }

  private String runInLocale(String locale, int expectedExitCode, String arguments)
      throws Exception {
    return startInLocale(locale, "wallet " + arguments).waitForOutput(expectedExitCode);
  }

  private Run startInLocale(String locale, String arguments) throws Exception {
    return startProcess(
        "sh -c",
        "exec env %s NEREID_CLUSTER=deployment/client.json NEREID_PASSPHRASE=\"$(printf 'geh\\303\\251im')\" ./nereid %s"
            .formatted(locale, arguments));
  }
}
