package io.nereid.console;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.ExpiringOrder;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DepositOrder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Deposits a fixed amount from a development cluster's treasury. Owned by the event loop. */
final class Faucet {
  private static final int MAJOR_UNITS_PER_DEPOSIT = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The body of {@code POST /api/faucet}. */
  record Order(Address address) {}

  /** A deposit that is in a ledger block. The zone credits it when it consumes that block. */
  record Result(Hash id, long amount) {}

  private final NetworkClient network;
  private final SigningKey key;

  Faucet(NetworkClient network, SigningKey key) {
    this.network = network;
    this.key = key;
  }

  CompletableFuture<Result> deposit(Order order) {
    Ranges.require(
        "the zone of address", order.address.zone(), 0, network.getTopology().getZoneCount() - 1L);
    long amount =
        MAJOR_UNITS_PER_DEPOSIT * Math.powExact(10L, network.getGenesis().currency().decimals());
    Hash nonce = Hash.generate(network.getLoop().getRandom());
    DepositOrder deposit =
        new DepositOrder(network.getNetworkId(), key.getPublicKey(), order.address, amount, nonce);
    Hash id = deposit.computeId();
    LedgerHttpClient ledger = network.getLedger();
    return ledger
        .submitUntilFound(
            new ExpiringOrder(ledger, height -> deposit.signExpiring(key, height))::submit,
            timeout -> ledger.findDeposit(id, timeout),
            Deadline.after(network.getLoop(), TIMEOUT))
        .thenApply(
            included ->
                included
                    .map(_ -> new Result(id, amount))
                    .orElseThrow(
                        () ->
                            new ApiException(
                                ErrorCode.UNAVAILABLE,
                                "the ledger has not included deposit "
                                    + id
                                    + " within "
                                    + TIMEOUT.toSeconds()
                                    + " s")));
  }
}
