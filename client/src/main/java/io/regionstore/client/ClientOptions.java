package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.Limits;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable configuration of a {@link RegionStoreClient}.
 *
 * @param seeds the addresses of some masters or region servers
 * @param operationTimeout how long a row operation or scan page is retried: 30 s by default, and at
 *     most 2 minutes
 * @param adminTimeout how long a flush, compaction, check, snapshot, clone, alteration or drop of a
 *     table may take: 1 hour by default. It fails earlier if its master is unresponsive, or the
 *     metadata log is stalled, for {@code operationTimeout}. Other administrative calls use {@code
 *     operationTimeout}
 * @param connectTimeout how long the first operation waits for any seed to respond: 5 s by default
 * @param maxPendingBytes the heap that outstanding operations may hold before new ones are
 *     rejected: 256 MiB by default. A bulk writer has its own bound
 * @param credential the identity for a cluster that uses TLS, or null for plaintext connections
 */
public record ClientOptions(
    List<Address> seeds,
    Duration operationTimeout,
    Duration adminTimeout,
    Duration connectTimeout,
    long maxPendingBytes,
    @Nullable Credential credential) {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

  public ClientOptions {
    seeds = seeds.stream().distinct().toList();
    if (seeds.isEmpty()) {
      throw new InvalidRequestException("seeds is empty, expected at least one HOST:PORT");
    }
    checkTimeout("operationTimeout", operationTimeout, Limits.MAX_RETRY_WINDOW);
    checkTimeout("adminTimeout", adminTimeout, MAX_TIMEOUT);
    checkTimeout("connectTimeout", connectTimeout, MAX_TIMEOUT);
    Arguments.checkRange("maxPendingBytes", maxPendingBytes, 1, Long.MAX_VALUE);
  }

  /** Returns the default options for {@code seeds}, given as {@code HOST:PORT,...}. */
  public static ClientOptions forSeeds(String seeds) {
    try {
      return forSeeds(Address.parseList(seeds));
    } catch (IllegalArgumentException malformed) {
      throw new InvalidRequestException("invalid seeds: " + malformed.getMessage());
    }
  }

  public static ClientOptions forSeeds(List<Address> seeds) {
    return new ClientOptions(
        seeds, Duration.ofSeconds(30), Duration.ofHours(1), Duration.ofSeconds(5), 256 << 20, null);
  }

  public ClientOptions withOperationTimeout(Duration timeout) {
    return new ClientOptions(
        seeds, timeout, adminTimeout, connectTimeout, maxPendingBytes, credential);
  }

  public ClientOptions withAdminTimeout(Duration timeout) {
    return new ClientOptions(
        seeds, operationTimeout, timeout, connectTimeout, maxPendingBytes, credential);
  }

  public ClientOptions withConnectTimeout(Duration timeout) {
    return new ClientOptions(
        seeds, operationTimeout, adminTimeout, timeout, maxPendingBytes, credential);
  }

  public ClientOptions withMaxPendingBytes(long sizeBytes) {
    return new ClientOptions(
        seeds, operationTimeout, adminTimeout, connectTimeout, sizeBytes, credential);
  }

  /** Returns these options with a credential from {@link Credential#load}, or with none. */
  public ClientOptions withCredential(@Nullable Credential newCredential) {
    return new ClientOptions(
        seeds, operationTimeout, adminTimeout, connectTimeout, maxPendingBytes, newCredential);
  }

  private static void checkTimeout(String parameter, Duration timeout, Duration maximum) {
    if (timeout.compareTo(Duration.ofMillis(1)) < 0 || timeout.compareTo(maximum) > 0) {
      throw new InvalidRequestException(
          "%s is %s, expected 1 ms to %d s".formatted(parameter, timeout, maximum.toSeconds()));
    }
  }
}
