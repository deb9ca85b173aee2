package io.regionstore.monitoring.configuration;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.monitoring.configuration.ConfigurationStore.StoredRecord;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.LimitSubject;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.RateLimit;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorMessages;
import java.util.Comparator;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Changes the rate limits in the configuration record. Confined to the event loop. */
public final class RateLimitAdmin {
  /** Bounds the work of {@link ShareAllocator}, which may get each limit from each server. */
  private static final int MAX_LIMIT_COUNT = 256;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.@-]{0,127}");

  private final Supplier<ConfigurationStore> storeFactory;
  private final boolean hasTls;

  /** {@code storeFactory} returns a store that observes the current caller's deadline. */
  public RateLimitAdmin(Supplier<ConfigurationStore> storeFactory, boolean hasTls) {
    this.storeFactory = storeFactory;
    this.hasTls = hasTls;
  }

  public void serveMethods(Transport transport) {
    transport.serve(
        OperatorMethods.CHANGE_RATE_LIMIT,
        AuditLog.wrapHandler(OperatorMethods.CHANGE_RATE_LIMIT, this::changeLimit));
  }

  private CompletableFuture<ConfigurationRecord> changeLimit(RateLimit change) {
    LimitSubject subject = change.getSubject();
    checkArgument(
        subject.getKind() != LimitSubject.Kind.UNRECOGNIZED
            && NAME.matcher(subject.getName()).matches(),
        "'%s' is not the name of one table or client"
            .formatted(ErrorMessages.abbreviateText(subject.getName())));
    checkArgument(
        change.getRequestsPerSecond() >= 0 && change.getBytesPerSecond() >= 0,
        "requestsPerSecond=%d and bytesPerSecond=%d must not be negative"
            .formatted(change.getRequestsPerSecond(), change.getBytesPerSecond()));
    checkArgument(
        hasTls || subject.getKind() == LimitSubject.Kind.TABLE || isUnlimited(change),
        "a limit for a client requires TLS, because a client's name is that of its certificate");
    ConfigurationStore store = storeFactory.get();
    return store
        .readRecord()
        .thenCompose(stored -> store.replaceRecord(stored, record -> applyChange(change, record)))
        .thenApply(StoredRecord::record);
  }

  private static ConfigurationRecord.Builder applyChange(
      RateLimit change, ConfigurationRecord.Builder record) {
    var limitsBySubject =
        new TreeMap<LimitSubject, RateLimit>(
            Comparator.comparingInt(LimitSubject::getKindValue)
                .thenComparing(LimitSubject::getName));
    record.getRateLimitsList().forEach(limit -> limitsBySubject.put(limit.getSubject(), limit));
    limitsBySubject.merge(
        change.getSubject(), change, (stored, _) -> stored.toBuilder().mergeFrom(change).build());
    limitsBySubject.values().removeIf(RateLimitAdmin::isUnlimited);
    checkArgument(
        limitsBySubject.size() <= MAX_LIMIT_COUNT,
        "at most %d tables and clients can have a rate limit".formatted(MAX_LIMIT_COUNT));
    return record.clearRateLimits().addAllRateLimits(limitsBySubject.values());
  }

  private static boolean isUnlimited(RateLimit limit) {
    return limit.getRequestsPerSecond() == 0 && limit.getBytesPerSecond() == 0;
  }
}
