package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.client.Amounts;
import io.nereid.protocol.grant.Limits;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts {@link Limits} from a command's options, and to text. */
public final class LimitsText {
  private LimitsText() {}

  public static Limits parse(
      Amounts amounts, @Nullable String paymentLimit, String periodLimit, Duration period) {
    long total = amounts.parse(periodLimit);
    long single = paymentLimit == null ? total : amounts.parse(paymentLimit);
    if (single > total) {
      throw new CommandException(
          "--payment-limit is " + paymentLimit + ", above --period-limit " + periodLimit);
    }
    if (period.toMillis() < 1) {
      throw new CommandException("--period is " + period + ", expected at least 1ms");
    }
    return new Limits(single, total, period.toMillis());
  }

  public static String format(Amounts amounts, Limits limits) {
    String period = Duration.ofMillis(limits.periodMillis()).toString().substring("PT".length());
    return "at most %s at once and %s %s"
        .formatted(
            amounts.format(limits.paymentLimit()),
            amounts.format(limits.periodLimit()),
            limits.periodMillis() == 0 ? "in all" : "every " + period.toLowerCase(Locale.ROOT));
  }
}
