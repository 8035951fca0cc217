package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Java agents that inject a fault into a node. A JSON file for each process controls one. */
final class Agents {
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  private Agents() {}

  /** Starts every process of the cluster in {@code directory} with {@code agent}. */
  static ClusterOptions install(Class<?> agent, ClusterOptions options, Path directory) {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Premain-Class", agent.getName());
    // A node's own class path has no test tool.
    attributes.put(
        Attributes.Name.CLASS_PATH,
        agent.getProtectionDomain().getCodeSource().getLocation().toString());
    try {
      Path jar = Files.createTempFile("nereid-agent-", ".jar");
      jar.toFile().deleteOnExit();
      new JarOutputStream(Files.newOutputStream(jar), manifest).close();
      return options.withJvmOptions(
          node ->
              Stream.concat(
                      options.jvmOptions().apply(node).stream(),
                      Stream.of("-javaagent:" + jar + "=" + getFile(agent, directory, node)))
                  .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives {@code setting} to the {@code agent} in the process of {@code node}. */
  static void writeSetting(Class<?> agent, Round round, NodeId node, Object setting) {
    var topology = round.getCluster().getClientConfig().topology();
    NodeId firstNode = topology.listHostedNodes(topology.getNode(node).getProcessName()).getFirst();
    JsonFiles.write(getFile(agent, round.getCluster().getDeployment().path(), firstNode), setting);
  }

  /** In the agent, passes the setting in {@code file} to {@code listener} now and repeatedly. */
  static <T> void followSetting(String file, Class<T> type, Consumer<T> listener) {
    Path path = Path.of(file);
    Runnable poll =
        () -> {
          if (Files.exists(path)) {
            listener.accept(JsonFiles.read(path, type));
          }
        };
    poll.run();
    Thread.ofPlatform()
        .daemon()
        .name("fault-agent")
        .start(
            () -> {
              while (true) {
                LockSupport.parkNanos(POLL_PERIOD.toNanos());
                poll.run();
              }
            });
  }

  /**
   * In the agent, loads {@code className} with other code in the place of some calls.
   *
   * @param replacements by the call, such as {@code java/lang/System.nanoTime}
   */
  static void replaceCalls(
      Instrumentation instrumentation,
      String className,
      Map<String, Consumer<CodeBuilder>> replacements)
      throws ClassNotFoundException {
    Set<String> missingCalls = new HashSet<>(replacements.keySet());
    CodeTransform transform =
        (builder, element) -> {
          String name =
              element instanceof InvokeInstruction call
                  ? call.owner().asInternalName() + "." + call.name()
                  : "";
          missingCalls.remove(name);
          replacements.getOrDefault(name, it -> it.with(element)).accept(builder);
        };
    ClassFileTransformer transformer =
        new ClassFileTransformer() {
          @Override
          public byte @Nullable [] transform(
              ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] code) {
            return className.replace('.', '/').equals(name)
                ? ClassFile.of()
                    .transformClass(
                        ClassFile.of().parse(code),
                        ClassTransform.transformingMethodBodies(transform))
                : null;
          }
        };
    instrumentation.addTransformer(transformer);
    var _ = Class.forName(className, false, Agents.class.getClassLoader());
    // While a transformer exists, the JVM reads the class file of every archived class too.
    instrumentation.removeTransformer(transformer);
    // An agent that no longer matches the runtime would otherwise pass every run.
    if (!missingCalls.isEmpty()) {
      throw new IllegalStateException(className + " does not call " + missingCalls);
    }
  }

  private static Path getFile(Class<?> agent, Path directory, NodeId firstNode) {
    return directory.toAbsolutePath().resolve(firstNode + "." + agent.getSimpleName() + ".json");
  }
}
