package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the README's shell blocks as they are written. */
@Timeout(600)
class ReadmeIT extends ReleaseArchiveFixture {
  private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");
  private static final int SIGTERM_EXIT_CODE = 143;

  @Test
  void commandsPayTheMerchantAndVerifyTheAudit() throws Exception {
    List<String> blocks =
        SHELL_BLOCK
            .matcher(Files.readString(directory.resolve("README.md")))
            .results()
            .map(block -> block.group(1))
            .toList();
    assertThat(blocks).as("the blocks for the demo, the cluster and the payment").hasSize(3);

    assertThat(startShell(blocks.get(0)).waitForOutput(0)).containsIgnoringCase("verified");

    Run cluster = startShell("exec " + blocks.get(1));
    cluster.waitUntilPrinted("Ready: ");
    assertThat(startShell(blocks.get(2)).waitForOutput(0))
        .contains("Verified epoch")
        .doesNotContain("WARNING");
    assertThat(readBalance("shop")).startsWith("12.50");
    assertThat(readBalance("alice")).startsWith("87.50");

    cluster.process().destroy();
    assertThat(cluster.waitForOutput(SIGTERM_EXIT_CODE))
        .contains("http://127.0.0.1:")
        .doesNotContain("has exited", "WARNING");
  }

  private String readBalance(String wallet) throws Exception {
    return startProcess("./nereid wallet balance -w .nereid/" + wallet).waitForOutput(0);
  }

  private Run startShell(String script) throws IOException {
    return startProcess("sh -e -c", script);
  }
}
