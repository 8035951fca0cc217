package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** The {@code --command} with which an operator's procedure restarts a process. */
record RestartShellCommand(String command, Deployment deployment, Output output) {
  void restartProcess(String process) {
    output.printProgress("Restarting " + process);
    // Standard output is reserved for the result.
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", "exec >&2\n" + command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    Map<String, String> environment = builder.environment();
    environment.put("NODE", process);
    environment.put(
        "NODE_HOST", deployment.readNetwork().topology().getProcess(process).getFirst().host());
    environment.put("NODE_DIRECTORY", deployment.getProcessDirectory(process).toString());
    try {
      int exitCode = builder.start().onExit().join().exitValue();
      if (exitCode != 0) {
        throw new CommandException(
            "--command exited with %d for %s. Repeat the command to continue."
                .formatted(exitCode, process));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
