package io.nereid.cli;

import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator issue-key} and {@code revoke-key}. */
@SuppressWarnings("NullAway.Init")
abstract class ServiceKeyCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(
      paramLabel = "NAME",
      description = "The service that holds the key. The name is public.")
  String name;

  /** Returns the exit code, having passed the changed {@code permissions} to the deployment. */
  abstract int changePermissions(Permissions permissions);

  @Override
  public Integer call() {
    return options.changeTopology(
        output,
        () -> changePermissions(options.getDeployment().readNetwork().resolvePermissions()));
  }

  @Command(
      name = "issue-key",
      description =
          "Issues a compliance key or a feed key, neither of which can move money. It replaces an earlier key of NAME.")
  @SuppressWarnings("NullAway.Init")
  static final class Issue extends ServiceKeyCommand {
    @Option(
        names = "--role",
        required = true,
        description = "compliance (freezes and limits channels) or feed (reads every block).")
    String role;

    @Option(
        names = "--key",
        paramLabel = "FILE",
        required = true,
        description = "The key's file, which is created if it is absent.")
    Path keyFile;

    @Override
    int changePermissions(Permissions permissions) {
      boolean isNew = !Files.exists(keyFile);
      SigningKey key = isNew ? SigningKey.generate(new SecureRandom()) : KeyFiles.read(keyFile);
      Permissions.ServiceKey entry =
          new Permissions.ServiceKey(name, parseRole(), key.getPublicKey());
      if (options.isDryRun) {
        return options.printPlan(output, "issue a " + role + " key for " + name);
      } else if (isNew) {
        KeyFiles.write(keyFile, key);
      }
      if (!permissions.keys().contains(entry)) {
        options.getDeployment().changePermissions(permissions.withKey(entry));
      }
      output.printResult(entry, "Give " + keyFile + " to " + name + ".");
      return 0;
    }

    private Permissions.Role parseRole() {
      return Stream.of(Permissions.Role.values())
          .filter(it -> it.name().equalsIgnoreCase(role))
          .findFirst()
          .orElseThrow(
              () -> new CommandException("--role is '" + role + "', expected compliance or feed"));
    }
  }

  @Command(
      name = "revoke-key",
      description = "Revokes a compliance key or a feed key. The policies that it has set stay.")
  static final class Revoke extends ServiceKeyCommand {
    @Override
    int changePermissions(Permissions permissions) {
      Permissions remaining = permissions.withoutKey(name);
      if (options.isDryRun) {
        return options.printPlan(output, "revoke the key of " + name);
      }
      // A repeat must still send the topology to the nodes.
      boolean isListed = !remaining.equals(permissions);
      if (isListed) {
        options.getDeployment().changePermissions(remaining);
      }
      List<String> names = remaining.keys().stream().map(Permissions.ServiceKey::name).toList();
      output.printResult(
          Map.of("revoked", isListed, "remaining", names),
          (isListed ? "Revoked the key of " : "No key has the name ")
              + name
              + ". The remaining ones are "
              + names
              + ".");
      return isListed ? 0 : 1;
    }
  }
}
