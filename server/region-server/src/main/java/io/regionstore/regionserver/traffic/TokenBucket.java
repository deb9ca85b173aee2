package io.regionstore.regionserver.traffic;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/**
 * One process's share of one rate. It holds the tokens of one second. Thread-safe.
 *
 * <p>A call can cost far more, because a row or a load file is indivisible, and a read's size is
 * known only afterwards. So each {@link CallKind} has an account. An overdraft becomes the debt of
 * its kind, and a load's tokens are saved in advance. The accounts get half of the rate, and all
 * that the other calls leave unused, so that a large call neither starves those nor is starved.
 */
final class TokenBucket {
  private static final double NANOS_PER_SECOND = 1e9;

  /** A waiting load is attempted about once a second. */
  private static final long LOAD_ABANDONMENT_NANOS = Duration.ofSeconds(10).toNanos();

  /** It receives tokens until its balance reaches its target. */
  private static final class Account {
    double balance;
    double targetBalance;

    boolean hasDeficit() {
      return balance < targetBalance;
    }
  }

  private final Map<CallKind, Account> accountsByKind = new EnumMap<>(CallKind.class);

  /** The rate of the whole cluster. 0 is unlimited. */
  private long limitPerSecond;

  private double share = 1;
  private double balance;
  private long refillNanos;
  private long largestLoadNanos;
  private double usedTokens;
  private boolean wasExhausted;

  TokenBucket(long nowNanos) {
    refillNanos = nowNanos;
    largestLoadNanos = nowNanos;
  }

  /** A change forgives the debt, which could take hours to repay at a lower rate. */
  synchronized void setLimit(long newLimitPerSecond) {
    if (newLimitPerSecond != limitPerSecond) {
      limitPerSecond = newLimitPerSecond;
      balance = getRate();
      accountsByKind.clear();
    }
  }

  /** {@code newShare} is a positive fraction of the limit. */
  synchronized void setShare(double newShare, long nowNanos) {
    refillTokens(nowNanos);
    share = newShare;
  }

  /** Returns the tokens that may be taken now. The rate is exceeded unless they are positive. */
  synchronized double getBalance(CallKind kind, long nowNanos) {
    if (limitPerSecond == 0) {
      return Double.POSITIVE_INFINITY;
    }
    refillTokens(nowNanos);
    double accountBalance = getAccount(kind).balance;
    return accountBalance < 0 ? accountBalance : balance;
  }

  synchronized boolean exceedsBurst(double tokenCount) {
    return limitPerSecond != 0 && tokenCount > getRate();
  }

  /** A negative {@code tokenCount} is a refund. */
  synchronized void takeTokens(CallKind kind, long tokenCount, long nowNanos) {
    if (limitPerSecond == 0) {
      return;
    }
    refillTokens(nowNanos);
    Account account = getAccount(kind);
    double accountCharge =
        tokenCount < 0
            ? Math.clamp(account.balance, (double) tokenCount, 0)
            : Math.max(0, (double) tokenCount - balance);
    account.balance -= accountCharge;
    balance = Math.max(0, balance - (double) tokenCount + accountCharge);
    usedTokens += (double) tokenCount;
    wasExhausted |= balance <= 0 || accountCharge > 0;
  }

  /**
   * Takes the tokens of a load and returns 0, or else starts to save them, and returns the least
   * number of seconds until they are saved.
   */
  synchronized double takeSavedTokens(long tokenCount, long nowNanos) {
    if (limitPerSecond == 0) {
      return 0;
    }
    refillTokens(nowNanos);
    if (nowNanos - largestLoadNanos > LOAD_ABANDONMENT_NANOS) {
      getAccount(CallKind.LARGEST_LOAD).targetBalance = 0;
    }
    CallKind kind = selectLoadKind(tokenCount);
    if (kind == CallKind.LARGEST_LOAD) {
      largestLoadNanos = nowNanos;
    }
    Account account = getAccount(kind);
    double unsavedCount = Math.max(0, (double) tokenCount - account.balance);
    double missingCount = unsavedCount - balance;
    if (missingCount > 0) {
      account.targetBalance = Math.max(account.targetBalance, (double) tokenCount);
      wasExhausted = true;
      return missingCount / getRate();
    }
    account.balance -= (double) tokenCount - unsavedCount;
    account.targetBalance = 0; // Each load that still waits sets it again.
    balance -= unsavedCount;
    usedTokens += (double) tokenCount;
    return 0;
  }

  /** Keeps the tokens of a load that has not run for its retry. */
  synchronized void refundSavedTokens(long tokenCount) {
    if (limitPerSecond != 0) {
      getAccount(selectLoadKind(tokenCount)).balance += (double) tokenCount;
      usedTokens -= (double) tokenCount;
    }
  }

  /**
   * Returns the fraction of the limit that was used in the {@code elapsedNanos} since the last
   * call, or 1 if the share did not suffice.
   */
  synchronized double takeDemand(long elapsedNanos, long nowNanos) {
    if (limitPerSecond == 0) {
      return 0;
    }
    double usedPerSecond = usedTokens * NANOS_PER_SECOND / (double) Math.max(1, elapsedNanos);
    double demand = wasExhausted ? 1 : Math.clamp(usedPerSecond / (double) limitPerSecond, 0, 1);
    usedTokens = 0;
    refillTokens(nowNanos);
    wasExhausted = balance <= 0 || countDeficits() > 0;
    return demand;
  }

  /** In one account, smaller loads would take the tokens before they suffice for a larger one. */
  private CallKind selectLoadKind(long tokenCount) {
    return (double) tokenCount < getAccount(CallKind.LARGEST_LOAD).targetBalance
        ? CallKind.LOAD
        : CallKind.LARGEST_LOAD;
  }

  private double getRate() {
    return share * (double) limitPerSecond;
  }

  /** Another thread may have passed a later time than {@code nowNanos}. */
  private void refillTokens(long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - refillNanos);
    refillNanos += elapsedNanos;
    double newTokens = getRate() * (double) elapsedNanos / NANOS_PER_SECOND;
    double offeredTokens = Math.max(newTokens / 2, balance + newTokens - getRate());
    balance = Math.min(getRate(), balance + newTokens - creditAccounts(offeredTokens));
  }

  /** Divides the tokens equally, as far as each account needs them. Returns how many were used. */
  private double creditAccounts(double tokenCount) {
    int deficitCount = countDeficits();
    double remainingCount = tokenCount;
    for (Account account : accountsByKind.values()) {
      if (account.hasDeficit()) {
        double newBalance =
            Math.min(account.targetBalance, account.balance + remainingCount / deficitCount--);
        remainingCount -= newBalance - account.balance;
        account.balance = newBalance;
      }
    }
    return tokenCount - remainingCount;
  }

  private int countDeficits() {
    int deficitCount = 0;
    for (Account account : accountsByKind.values()) {
      deficitCount += account.hasDeficit() ? 1 : 0;
    }
    return deficitCount;
  }

  private Account getAccount(CallKind kind) {
    return accountsByKind.computeIfAbsent(kind, _ -> new Account());
  }
}
