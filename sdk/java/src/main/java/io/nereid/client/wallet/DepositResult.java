package io.nereid.client.wallet;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;

/**
 * What became of a deposit. Repeating it with the same account, amount and reference is safe.
 *
 * @param status {@code FINAL} once the channel is credited, {@code PENDING} once the ledger has
 *     executed the deposit, and otherwise {@code UNKNOWN}
 * @param recipient the channel, which is in another zone if the key made the deposit before a move
 * @param duplicate true if the ledger had executed the deposit before this call
 */
public record DepositResult(
    PaymentResult.Status status,
    Hash id,
    long amount,
    String reference,
    Address recipient,
    boolean duplicate) {}
