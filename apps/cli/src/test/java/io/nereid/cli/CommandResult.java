package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import tools.jackson.databind.JsonNode;

/** The exit code, standard output and standard error of a command that ran in the test's JVM. */
public record CommandResult(int exitCode, String out, String err) {
  public static CommandResult runCommand(String... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Main.createCommandLine(arguments)
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments);
    return new CommandResult(exitCode, out.toString(), err.toString());
  }

  /** Asserts that the command exited with {@code expectedExitCode}, and parses its output. */
  public JsonNode readJson(int expectedExitCode) {
    assertThat(exitCode).as("%s%s", out, err).isEqualTo(expectedExitCode);
    return Json.MAPPER.readTree(out);
  }
}
