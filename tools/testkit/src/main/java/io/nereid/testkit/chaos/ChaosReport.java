package io.nereid.testkit.chaos;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The result of a chaos run. Its counts are JSON numbers, where a {@code long} would be a string.
 *
 * @param measurements what the probes and the scenario counted; each is a top-level JSON property
 */
public record ChaosReport(
    String scenario,
    BigInteger seed,
    @JsonProperty("final") BigInteger finalCount,
    List<Fault> faults,
    List<String> violations,
    @JsonIgnore Map<String, Long> measurements) {
  /** One injected fault. {@code atSeconds} counts from the start of the load. */
  public record Fault(double atSeconds, String name, String target) {}

  @JsonAnyGetter
  public Map<String, BigInteger> listMeasurements() {
    Map<String, BigInteger> numbers = new LinkedHashMap<>();
    measurements.forEach((key, value) -> numbers.put(key, BigInteger.valueOf(value)));
    return numbers;
  }
}
