package io.nereid.testkit.merchant;

import io.nereid.cluster.FreePorts;
import io.nereid.merchant.store.Database;
import io.nereid.protocol.core.Hash;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A PostgreSQL server on loopback. It stops and deletes its data when this JVM ends, even by
 * SIGKILL.
 */
public final class TemporaryPostgres implements AutoCloseable {
  private static final String SCRIPT =
      """
      set -e
      trap '' INT TERM HUP
      for directory in /usr/lib/postgresql/*/bin; do PATH=$directory:$PATH; done
      cd "$(mktemp -d /tmp/nereid-postgres.XXXXXX)"
      trap 'pg_ctl stop -D data -m immediate >/dev/null 2>&1 || true; rm -rf "$PWD"' EXIT
      echo "$PASSWORD" > password
      initdb -D data -U nereid -A scram-sha-256 --pwfile password -E UTF8 --no-locale --no-sync >/dev/null
      pg_ctl start -D data -l log -t 120 -o "-h 127.0.0.1 -k '' $OPTIONS" >/dev/null </dev/null || { cat log; exit 1; }
      echo ready
      read -r line || true
      """;

  private final int port = FreePorts.findRange(1);
  private final String password = Hash.generate(new SecureRandom()).toString();
  private final Process process;

  /** Starts a server. {@code options} are those of the {@code postgres} command. */
  public TemporaryPostgres(String options) throws IOException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL must run as an unprivileged user.
      command.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
    }
    command.addAll(List.of("sh", "-c", SCRIPT));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(Path.of("/").toFile()).redirectErrorStream(true);
    builder
        .environment()
        .putAll(Map.of("PASSWORD", password, "OPTIONS", "-p " + port + " " + options));
    this.process = builder.start();
    BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
    String line = output.readLine();
    if (!"ready".equals(line)) {
      process.getOutputStream().close();
      throw new IOException(
          "PostgreSQL did not start (install it, such as with 'apt install postgresql'): "
              + line
              + "\n"
              + output.readAllAsString());
    }
  }

  /** Returns the JDBC URL of a new, empty database. */
  public String createDatabase(String name) {
    try (Database database = new Database(getUrl("postgres"))) {
      database.call(sql -> sql.update("CREATE DATABASE " + name));
    }
    return getUrl(name);
  }

  private String getUrl(String name) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/" + name + "?user=nereid&password=" + password;
  }

  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
    process.onExit().join();
  }
}
