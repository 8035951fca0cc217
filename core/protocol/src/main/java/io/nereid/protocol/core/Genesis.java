package io.nereid.protocol.core;

import io.nereid.protocol.codec.MalformedException;
import java.util.List;

/**
 * The parameters and initial keys of a network. Its hash is the network id.
 *
 * @param challengeWindow in ledger blocks
 * @param accounts the ledger accounts that hold all the money that is not in a bond
 */
public record Genesis(
    int version,
    String name,
    Currency currency,
    PublicKey ledgerKey,
    PublicKey operatorKey,
    int blockIntervalMillis,
    int challengeWindow,
    long minimumWithdrawal,
    List<Zone> zones,
    List<Account> accounts) {
  public static final int VERSION = 1;
  public static final int CLAIMS_PER_BLOCK = 200;
  public static final int MAX_ZONES = 256;
  public static final int DEFAULT_BLOCK_INTERVAL_MILLIS = 2_000;
  public static final int DEFAULT_CHALLENGE_WINDOW = 3_600;

  /** Half a window must cover overdue books, their inclusion, a challenge and a retry. */
  public static final int MIN_CHALLENGE_WINDOW = 30;

  /** Half a window must outlast an election and a watchtower's poll of the ledger. */
  public static final long MIN_CHALLENGE_WINDOW_MILLIS = 6_000;

  /** One major unit is 10^{@code decimals} minor units. */
  public record Currency(String code, int decimals) {
    public Currency {
      if (!code.matches("[A-Z]{3,8}") || decimals < 0 || decimals > 18) {
        throw new MalformedException(
            "currency is '"
                + code
                + "' with "
                + decimals
                + " decimals, expected 3 to 8 capital letters and 0 to 18 decimals");
      }
    }
  }

  /** A zone's key of generation 0, and its bond, which is also its net debit cap. */
  public record Zone(PublicKey key, long bond) {}

  /** A ledger account's initial balance. */
  public record Account(PublicKey key, long balance) {}

  public Genesis {
    zones = List.copyOf(zones);
    accounts = List.copyOf(accounts);
    Ranges.require("version", version, VERSION, VERSION);
    Ranges.require("zone count", zones.size(), 1, MAX_ZONES);
    Ranges.require("block_interval_millis", blockIntervalMillis, 1, 600_000);
    Ranges.require(
        "challenge_window",
        challengeWindow,
        Math.max(
            MIN_CHALLENGE_WINDOW,
            Backports.ceilDiv(MIN_CHALLENGE_WINDOW_MILLIS, blockIntervalMillis)),
        Integer.MAX_VALUE);
    Ranges.require("minimum_withdrawal", minimumWithdrawal, 1, Long.MAX_VALUE);
    // The supply fits 63 bits, so every balance does.
    long supply = 0;
    for (Zone zone : zones) {
      supply += Ranges.require("bond", zone.bond, 1, Long.MAX_VALUE - supply);
    }
    for (Account account : accounts) {
      supply += Ranges.require("balance", account.balance, 0, Long.MAX_VALUE - supply);
    }
  }

  public Hash computeNetworkId() {
    return Domain.GENESIS.hash(this);
  }
}
