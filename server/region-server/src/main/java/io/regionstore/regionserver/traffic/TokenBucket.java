package io.regionstore.regionserver.traffic;

/**
 * One process's share of one rate. It holds the tokens of one second, and its balance may be
 * negative, because a row is indivisible and a read's size is known only afterwards. Thread-safe.
 */
final class TokenBucket {
  private static final double NANOS_PER_SECOND = 1e9;

  /** The rate of the whole cluster. 0 is unlimited. */
  private long limitPerSecond;

  private double share = 1;
  private double balance;
  private long refillNanos;
  private double usedTokens;
  private boolean wasExhausted;

  TokenBucket(long nowNanos) {
    refillNanos = nowNanos;
  }

  /** A change forgives the debt, which could take hours to repay at a lower rate. */
  synchronized void setLimit(long newLimitPerSecond) {
    if (newLimitPerSecond != limitPerSecond) {
      limitPerSecond = newLimitPerSecond;
      balance = getRate();
    }
  }

  /** {@code newShare} is a positive fraction of the limit. */
  synchronized void setShare(double newShare, long nowNanos) {
    refillTokens(nowNanos);
    share = newShare;
  }

  /** Returns the tokens that may be taken now. The rate is exceeded unless they are positive. */
  synchronized double getBalance(long nowNanos) {
    refillTokens(nowNanos);
    return limitPerSecond == 0 ? Double.POSITIVE_INFINITY : balance;
  }

  /** A negative {@code tokenCount} is a refund. */
  synchronized void takeTokens(long tokenCount, long nowNanos) {
    if (limitPerSecond != 0) {
      refillTokens(nowNanos);
      balance -= (double) tokenCount;
      usedTokens += (double) tokenCount;
      wasExhausted |= balance <= 0;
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
    wasExhausted = getBalance(nowNanos) <= 0;
    return demand;
  }

  private double getRate() {
    return share * (double) limitPerSecond;
  }

  /** Another thread may have passed a later time than {@code nowNanos}. */
  private void refillTokens(long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - refillNanos);
    refillNanos += elapsedNanos;
    balance = Math.min(getRate(), balance + getRate() * (double) elapsedNanos / NANOS_PER_SECOND);
  }
}
