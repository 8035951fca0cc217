package io.nereid.runtime.logging;

import io.nereid.protocol.codec.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** Formats each event as one line of JSON, so that no message can forge another line. */
final class JsonLogger extends LegacyAbstractLogger {
  private static final long serialVersionUID = 1;

  private final Level threshold;
  private final transient Consumer<String> sink;

  JsonLogger(String name, Level threshold, Consumer<String> sink) {
    this.name = name;
    this.threshold = threshold;
    this.sink = sink;
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      String pattern,
      Object @Nullable [] arguments,
      @Nullable Throwable exception) {
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("time", Instant.now().toString());
    fields.put("level", level.name().toLowerCase(Locale.ROOT));
    String node = JsonLogProvider.NODE_NAME.get();
    if (node != null) {
      fields.put("node", node);
    }
    fields.put("logger", name);
    fields.put("message", MessageFormatter.basicArrayFormat(pattern, arguments));
    if (exception != null) {
      StringWriter stackTrace = new StringWriter();
      exception.printStackTrace(new PrintWriter(stackTrace));
      fields.put("exception", stackTrace.toString());
    }
    sink.accept(Json.MAPPER.writeValueAsString(fields));
  }

  @Override
  protected @Nullable String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  public boolean isTraceEnabled() {
    return isEnabled(Level.TRACE);
  }

  @Override
  public boolean isDebugEnabled() {
    return isEnabled(Level.DEBUG);
  }

  @Override
  public boolean isInfoEnabled() {
    return isEnabled(Level.INFO);
  }

  @Override
  public boolean isWarnEnabled() {
    return isEnabled(Level.WARN);
  }

  @Override
  public boolean isErrorEnabled() {
    return isEnabled(Level.ERROR);
  }

  private boolean isEnabled(Level level) {
    return level.toInt() >= threshold.toInt();
  }
}
