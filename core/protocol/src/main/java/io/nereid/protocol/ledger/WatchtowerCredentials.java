package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A watchtower's signing key, with the operator's orders that register it. The watchtower submits
 * them itself, so the operator's key can stay offline. It is secret.
 *
 * @param registrations one for each of the watchtower's zones
 */
public record WatchtowerCredentials(Hash seed, int generation, List<Claim.Operator> registrations) {
  /** Generates a key for the slots {@code slotsByZone}. A replacement takes the next generation. */
  public static WatchtowerCredentials create(
      Hash networkId,
      SigningKey operatorKey,
      Map<Integer, Integer> slotsByZone,
      int generation,
      RandomGenerator random) {
    Hash seed = SigningKey.generate(random).getSeed();
    return new WatchtowerCredentials(seed, generation, List.of())
        .withSlots(networkId, operatorKey, slotsByZone);
  }

  /** Returns the same key, with the orders that register it for {@code slotsByZone}. */
  public WatchtowerCredentials withSlots(
      Hash networkId, SigningKey operatorKey, Map<Integer, Integer> slotsByZone) {
    SigningKey key = toSigningKey();
    List<Claim.Operator> orders = new ArrayList<>();
    new TreeMap<>(slotsByZone)
        .forEach(
            (zone, slot) -> {
              OperatorOrder.Action action =
                  new OperatorOrder.RegisterWatchtower(slot, generation, key.getPublicKey());
              orders.add(new OperatorOrder(networkId, zone, action).sign(operatorKey));
            });
    return new WatchtowerCredentials(seed, generation, orders);
  }

  public SigningKey toSigningKey() {
    return new SigningKey(seed);
  }

  @Override
  public String toString() {
    return "WatchtowerCredentials[generation " + generation + "]";
  }
}
