package io.regionstore.regionserver.traffic;

import io.regionstore.protocol.LimitSubject;
import io.regionstore.protocol.Rejection;
import java.util.Locale;

/** One process's buckets for the limit of one table or client. Thread-safe. */
record LimitBuckets(Rejection rejection, TokenBucket requests, TokenBucket bytes) {
  /** A retry carries its rows again, so the delay is long. A bucket holds 20 times as much. */
  private static final int RETRY_DELAY_MICROS = 50_000;

  static LimitBuckets create(LimitSubject subject, long nowNanos) {
    return new LimitBuckets(
        Rejection.newBuilder()
            .setReason(Rejection.Reason.OVERLOADED)
            .setIsRateLimited(true)
            .setRetryDelayMicros(RETRY_DELAY_MICROS)
            .setMessage(
                "%s '%s' exceeds its rate limit"
                    .formatted(
                        subject.getKind().name().toLowerCase(Locale.ROOT), subject.getName()))
            .build(),
        new TokenBucket(nowNanos),
        new TokenBucket(nowNanos));
  }

  void takeTokens(long requestCount, long byteCount, long nowNanos) {
    requests.takeTokens(requestCount, nowNanos);
    bytes.takeTokens(byteCount, nowNanos);
  }
}
