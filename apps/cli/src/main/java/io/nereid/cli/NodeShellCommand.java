package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.runtime.config.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The shell command in {@code option}, with which an operator's procedure acts on a process.
 *
 * @param activity names the step in the progress output, such as "Restarting"
 */
record NodeShellCommand(
    String option, String command, String activity, Deployment deployment, Output output) {
  static final String DEFAULT_RESTART =
      "ssh \"$NODE_HOST\" sudo systemctl restart \"nereid@$NODE\"";

  static NodeShellCommand ofRestart(String command, Deployment deployment, Output output) {
    return new NodeShellCommand("--command", command, "Restarting", deployment, output);
  }

  void runFor(String process) {
    runForAll(List.of(process));
  }

  /** Runs the command for all {@code processes} at once. One's failure does not stop the others. */
  void runForAll(List<String> processes) {
    output.printProgress(activity + " " + String.join(", ", processes));
    Topology topology = deployment.readNetwork().topology();
    List<Process> shells = processes.stream().map(it -> startShell(topology, it)).toList();
    List<String> failures = new ArrayList<>();
    for (int index = 0; index < shells.size(); index++) {
      int exitCode = shells.get(index).onExit().join().exitValue();
      if (exitCode != 0) {
        failures.add("%d for %s".formatted(exitCode, processes.get(index)));
      }
    }
    if (!failures.isEmpty()) {
      throw new CommandException(
          "%s exited with %s. Repeat the command to continue."
              .formatted(option, String.join(", ", failures)));
    }
  }

  private Process startShell(Topology topology, String process) {
    // Standard output is reserved for the result.
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", "exec >&2\n" + command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    Map<String, String> environment = builder.environment();
    environment.put("NODE", process);
    environment.put("NODE_HOST", topology.getProcess(process).getFirst().host());
    environment.put("NODE_DIRECTORY", deployment.getProcessDirectory(process).toString());
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
