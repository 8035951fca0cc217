package io.nereid.cli;

import io.nereid.client.ZoneSealedException;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Reports a failure on standard error and, with {@code --json}, on standard output as well. */
final class ErrorReporter
    implements CommandLine.IParameterExceptionHandler, CommandLine.IExecutionExceptionHandler {
  private record Failure(String code, String message) {}

  private final boolean json;

  ErrorReporter(boolean json) {
    this.json = json;
  }

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    String message = String.valueOf(exception.getMessage());
    printError(command, message, new Failure("usage", message));
    UnmatchedArgumentException.printSuggestions(exception, command.getErr());
    command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult parsed) {
    Throwable cause = unwrap(exception);
    String message =
        switch (cause) {
          case NoSuchFileException e -> e.getFile() + " does not exist";
          case AccessDeniedException e -> "permission denied for " + e.getFile();
          case FileAlreadyExistsException e -> e.getFile() + " already exists";
          default -> Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        };
    printError(
        command,
        message,
        cause instanceof ApiException api
            ? api.getError()
            : new Failure(
                cause instanceof ZoneSealedException ? "zone_sealed" : "failed", message));
    if (!isExpected(cause)) {
      cause.printStackTrace(command.getErr());
      command.getErr().flush();
    }
    return command.getCommandSpec().exitCodeOnExecutionException();
  }

  private static Throwable unwrap(Throwable exception) {
    boolean isWrapper =
        exception instanceof CompletionException
            || exception instanceof ExecutionException
            || exception.getClass() == UncheckedIOException.class;
    Throwable cause = exception.getCause();
    return isWrapper && cause != null ? unwrap(cause) : exception;
  }

  /** Returns false for a defect, whose stack trace belongs in a bug report. */
  private static boolean isExpected(Throwable cause) {
    return cause instanceof IOException
        || cause instanceof UncheckedIOException
        || cause instanceof TimeoutException
        || cause instanceof IllegalArgumentException
        || cause.getClass().getName().startsWith("io.nereid.");
  }

  private void printError(CommandLine command, String message, Object error) {
    command.getErr().println("error: " + message);
    command.getErr().flush();
    if (json) {
      command.getOut().println(Json.toPrettyString(Map.of("error", error)));
      command.getOut().flush();
    }
  }
}
