package io.nereid.protocol.api;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The content of {@code support.json}: the keys that may make a {@link SupportLookup}. */
public record SupportAgents(int version, List<Agent> agents) {
  public static final String FILE_NAME = "support.json";
  public static final SupportAgents NONE = new SupportAgents(1, List.of());

  /** {@code name} identifies the key's holder in the lookup log. */
  public record Agent(String name, PublicKey key) {
    public Agent {
      if (!name.matches("[\\w.@+-]{1,64}")) {
        throw new MalformedException(
            "name is '" + name + "', expected 1 to 64 ASCII letters, digits or any of _.@+-");
      }
    }
  }

  public SupportAgents {
    Ranges.require("version", version, 1, 1);
  }

  public Optional<Agent> findAgent(PublicKey key) {
    return agents.stream().filter(agent -> agent.key.equals(key)).findFirst();
  }

  public SupportAgents withoutAgent(String name) {
    return new SupportAgents(version, agents.stream().filter(it -> !it.name.equals(name)).toList());
  }

  /** Replaces any earlier key of the same name. */
  public SupportAgents withAgent(Agent agent) {
    return new SupportAgents(
        version,
        Stream.concat(withoutAgent(agent.name).agents.stream(), Stream.of(agent)).toList());
  }
}
