package io.nereid.testkit.load;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a workload's accounts, followed by one treasury channel for each zone. They depend on
 * the treasury's secret, so knowing the seed is not enough to spend the money. Thread-safe once
 * {@link #derivePublicKeys} has covered every account.
 */
public final class AccountKeys {
  /** A cached key saves 12 us for each signature, and takes about 400 bytes. */
  private static final int MAX_CACHED_ACCOUNTS = 1_000_000;

  private static final int KEY_WORDS = 4;

  private final Hash secret;
  private final long seed;
  private final int zoneCount;
  private final Workload workload;
  private final int accountCount;
  private final Shard shard;
  private final long[] publicKeys;
  private final int firstCachedAccount;
  private final @Nullable SigningKey[] cachedKeys;

  AccountKeys(SigningKey treasuryKey, long seed, int zoneCount, Workload workload, Shard shard) {
    this.secret = treasuryKey.getSeed();
    this.seed = seed;
    this.zoneCount = zoneCount;
    this.workload = workload;
    this.accountCount = workload.getAccountCount();
    this.shard = shard;
    this.publicKeys = new long[getSize() * KEY_WORDS];
    // The highest indexes send the most: they are the merchants and the treasury channels.
    this.firstCachedAccount = Math.max(0, getSize() - MAX_CACHED_ACCOUNTS);
    this.cachedKeys = new SigningKey[getSize() - firstCachedAccount];
  }

  /** Returns the number of accounts and treasury channels. */
  public int getSize() {
    return accountCount + zoneCount;
  }

  public int getZone(int account) {
    return account < accountCount ? account % zoneCount : account - accountCount;
  }

  public int getTreasuryAccount(int zone) {
    return accountCount + zone;
  }

  public Address getAddress(int account) {
    int offset = account * KEY_WORDS;
    Hash key =
        new Hash(
            publicKeys[offset],
            publicKeys[offset + 1],
            publicKeys[offset + 2],
            publicKeys[offset + 3]);
    return new Address(getZone(account), new PublicKey(key));
  }

  public SigningKey getSigningKey(int account) {
    SigningKey cached =
        account >= firstCachedAccount ? cachedKeys[account - firstCachedAccount] : null;
    if (cached != null) {
      return cached;
    }
    LaunchWorkload.Accounts launch = workload.getLaunchAccounts();
    if (launch != null && account < accountCount && launch.isNewWallet(account)) {
      return new SigningKey(deriveSeed(seed * 31 + launch.keySeed(), account), getZone(account));
    }
    // Each shard has its own treasury channels, since a channel has one writer.
    long identity =
        account < accountCount
            ? account
            : -1L - getZone(account) - (long) shard.index() * Genesis.MAX_ZONES;
    return new SigningKey(deriveSeed(seed, identity));
  }

  private Hash deriveSeed(long selector, long identity) {
    return Domain.SALT.hashWith(out -> secret.writeTo(out).writeLong(selector).writeLong(identity));
  }

  /**
   * Of the accounts {@code from} up to {@code to}, derives the shard's own and those that they may
   * pay. No other has an address. Threads may derive disjoint ranges.
   */
  void derivePublicKeys(int from, int to) {
    for (int account = from; account < to; account++) {
      if (account < accountCount
          && !shard.ownsAccount(account)
          && !workload.mayPay(shard, account)) {
        continue;
      }
      SigningKey key = getSigningKey(account);
      if (account >= firstCachedAccount
          && (account >= accountCount || shard.ownsAccount(account))) {
        cachedKeys[account - firstCachedAccount] = key;
      }
      Hash value = key.getPublicKey().value();
      int offset = account * KEY_WORDS;
      publicKeys[offset] = value.word0();
      publicKeys[offset + 1] = value.word1();
      publicKeys[offset + 2] = value.word2();
      publicKeys[offset + 3] = value.word3();
    }
  }
}
