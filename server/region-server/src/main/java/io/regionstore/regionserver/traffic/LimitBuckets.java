package io.regionstore.regionserver.traffic;

import io.regionstore.protocol.LimitSubject;
import io.regionstore.protocol.Rejection;
import java.util.Locale;

/** One process's buckets for the limit of one table or client. Thread-safe. */
record LimitBuckets(Rejection rejection, TokenBucket requests, TokenBucket bytes) {
  /** A retry carries its rows again, so the delay is long. A bucket holds 20 times as much. */
  private static final int RETRY_DELAY_MICROS = 50_000;

  /** A larger share may shorten a wait after this time. */
  private static final int MAX_RETRY_DELAY_MICROS = 1_000_000;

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

  void takeTokens(CallKind kind, long requestCount, long byteCount, long nowNanos) {
    requests.takeTokens(kind, requestCount, nowNanos);
    bytes.takeTokens(kind, byteCount, nowNanos);
  }

  Rejection createRejection(double waitSeconds) {
    return rejection.toBuilder()
        .setRetryDelayMicros(
            (int) Math.clamp(waitSeconds * 1e6, RETRY_DELAY_MICROS, MAX_RETRY_DELAY_MICROS))
        .build();
  }
}
