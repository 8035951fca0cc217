package io.nereid.cli;

import io.nereid.protocol.codec.Json;
import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin of every command: results go to standard output, progress to standard error. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class Output {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  public boolean isJson() {
    return json;
  }

  /** Prints {@code result} with {@code --json}, and otherwise {@code text}. */
  public void printResult(Object result, String text) {
    printLine(getOut(), json ? Json.toPrettyString(result) : text);
  }

  /** Like {@link #printResult}, for one element of a stream: its JSON is a single line. */
  public void printEvent(Object event, String text) {
    printLine(getOut(), json ? Json.MAPPER.writeValueAsString(event) : text);
    requireWritten(getOut());
  }

  /** Throws if any write to {@code out} has failed, which a {@link PrintWriter} hides. */
  static void requireWritten(PrintWriter out) {
    if (out.checkError()) {
      throw new CommandException("a write to standard output failed, so the output is incomplete");
    }
  }

  public void printProgress(String text) {
    printLine(getErr(), text);
  }

  public PrintWriter getOut() {
    return command.commandLine().getOut();
  }

  public PrintWriter getErr() {
    return command.commandLine().getErr();
  }

  private static void printLine(PrintWriter writer, String line) {
    writer.println(line);
    writer.flush();
  }
}
