package io.nereid.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ScopeType;

/**
 * The {@code nereid} command. Exit codes: 0 for success, 1 for a failure, 2 for invalid usage. The
 * commands that report a payment's status have their own (docs/payments.md).
 */
@Command(
    name = "nereid",
    description = "Runs, operates and uses a Nereid payment network.",
    footer = "%n'nereid test' runs all tests and checks in a source checkout.",
    version = "nereid 0.1.0",
    mixinStandardHelpOptions = true,
    usageHelpAutoWidth = true,
    scope = ScopeType.INHERIT)
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    CompletableFuture<?> libraries = LibraryPreloader.startLoading(arguments);
    CommandLine commandLine = createCommandLine(arguments);
    // Unlike picocli's writer, this one reports the failures of System.out.
    commandLine.setOut(new PrintWriter(System.out, true, System.out.charset()));
    libraries.join();
    System.exit(commandLine.execute(arguments));
  }

  /** Returns the parser for {@code arguments}, with only the subcommand that they name, if any. */
  public static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(CommandSpec.forAnnotatedObject(new Main()));
    Map<String, Supplier<Object>> subcommands = Subcommands.listFactories(arguments);
    if (arguments.length > 0
        && (subcommands.containsKey(arguments[0])
            || List.of(arguments).equals(List.of("--version")))) {
      subcommands.keySet().retainAll(List.of(arguments[0]));
    }
    subcommands.forEach((name, factory) -> commandLine.addSubcommand(name, factory.get()));
    ErrorReporter errors = new ErrorReporter(Arrays.asList(arguments).contains("--json"));
    return commandLine
        .registerConverter(Duration.class, DurationConverter::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(errors)
        .setExecutionStrategy(Main::executeCommand)
        .setExecutionExceptionHandler(errors);
  }

  /** Makes a lost output and an {@link Error} end with the command's exit code for a failure. */
  private static int executeCommand(CommandLine.ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    try {
      int exitCode = new CommandLine.RunLast().execute(parsed);
      Output.requireWritten(command.getOut());
      return exitCode;
    } catch (CommandException e) {
      throw new CommandLine.ExecutionException(command, e.toString(), e);
    } catch (Error e) {
      throw new CommandLine.ExecutionException(command, e.toString(), new ExecutionException(e));
    }
  }
}
