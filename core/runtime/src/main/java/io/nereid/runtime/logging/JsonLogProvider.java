package io.nereid.runtime.logging;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Logger;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * An SLF4J backend that writes JSON lines to standard error. The level comes from {@code
 * NEREID_LOG_LEVEL}, else from {@link #LEVEL_PROPERTY}, else it is {@code warn}.
 */
public final class JsonLogProvider implements SLF4JServiceProvider {
  public static final String LEVEL_PROPERTY = "nereid.log.level";

  static final ThreadLocal<String> NODE_NAME = new InheritableThreadLocal<>();

  private final Map<String, Logger> loggers = new ConcurrentHashMap<>();
  private final IMarkerFactory markers = new BasicMarkerFactory();
  private final Level level = readLevel();

  /** Adds {@code name} as {@code node} to the lines of this thread and of those that it starts. */
  public static void setNodeName(String name) {
    NODE_NAME.set(name);
  }

  private static Level readLevel() {
    String name =
        Objects.requireNonNullElse(
            System.getenv("NEREID_LOG_LEVEL"), System.getProperty(LEVEL_PROPERTY, "warn"));
    return Arrays.stream(Level.values())
        .filter(candidate -> candidate.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "log level is '" + name + "', expected error, warn, info, debug or trace"));
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name ->
        loggers.computeIfAbsent(
            name, _ -> new JsonLogger(name, level, LogWriter.STANDARD_ERROR::write));
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return markers;
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {
    // The constructor reads the only setting.
  }
}
