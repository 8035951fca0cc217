package io.nereid.ledger.contract;

import io.nereid.protocol.core.Ranges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the channels that deposits open in a zone, which must credit every deposit and holds its
 * channels in memory. It is a policy of admission, so a replay of the log does not apply it.
 */
public final class DepositLimit {
  /** A replica's default {@code max_channels}. */
  private static final int DEFAULT_MAX_CHANNELS = 1_000_000;

  /** A further tenth of the limit is reserved for deposits that are not dust. */
  private static final int RESERVE_DIVISOR = 10;

  private final Contract contract;
  private int maxChannels = DEFAULT_MAX_CHANNELS;

  public DepositLimit(Contract contract) {
    this.contract = contract;
  }

  public void setMaxChannels(int maxChannels) {
    Ranges.requirePositive("max_channels", maxChannels);
    this.maxChannels = maxChannels;
  }

  /** Returns why {@code instruction} may not open its channels now, or null if it may. */
  public @Nullable ClaimRejectedException findRejection(Instruction instruction) {
    return switch (instruction) {
      case Instruction.Deposit deposit -> findRejection(List.of(deposit));
      case Instruction.Deposits batch -> findRejection(batch.items());
      default -> null;
    };
  }

  private @Nullable ClaimRejectedException findRejection(List<Instruction.Deposit> deposits) {
    long minAmount = contract.genesis.minimumWithdrawal();
    Map<Integer, Integer> openedCounts = new HashMap<>();
    for (Instruction.Deposit deposit : deposits) {
      if (deposit.recipient().isLedgerAccount()) {
        continue;
      }
      ChannelRecords records = contract.zones.get(deposit.zone()).records;
      if (records.hasChannel(deposit.recipient().key())) {
        continue;
      }
      int count = records.getChannelCount() + openedCounts.merge(deposit.zone(), 1, Integer::sum);
      if (count - maxChannels > maxChannels / RESERVE_DIVISOR) {
        return new ClaimRejectedException(
            "recipient %s has had no deposit, and zone %d has reached the ledger's max_channels of %d",
            deposit.recipient(), deposit.zone(), maxChannels);
      }
      if (count > maxChannels && deposit.amount() < minAmount) {
        return new ClaimRejectedException(
            "amount is %d, expected at least %d for a first deposit to %s, since zone %d has reached the ledger's max_channels of %d",
            deposit.amount(), minAmount, deposit.recipient(), deposit.zone(), maxChannels);
      }
    }
    return null;
  }
}
