package io.nereid.testkit.load;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The reference of a visit's payment, from which a merchant in another process computes its wait.
 *
 * @param index the payment's index in the workload
 * @param sendMicros its scheduled send, on the {@link ReferenceClock}
 */
public record OrderReference(long index, long sendMicros) {
  private static final Pattern FORMAT = Pattern.compile("order-(\\d{1,18})-(\\d{1,18})");

  /** Returns null for the reference of any other payment. */
  public static @Nullable OrderReference parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    return matcher.matches()
        ? new OrderReference(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)))
        : null;
  }

  @Override
  public String toString() {
    return "order-" + index + "-" + sendMicros;
  }
}
