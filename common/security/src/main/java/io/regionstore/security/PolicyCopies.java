package io.regionstore.security;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.DiskTasks;
import io.regionstore.protocol.Empty;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.DirectoryIdentity;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The copy of the policy that each coordinator keeps in a file, outside ZooKeeper. It lets an
 * operator diagnose and unblock a cluster that has had no quorum since its restart, and shows a
 * revocation to a process whose session is stalled.
 *
 * <p>The file holds one {@link Policy} message, with its format version. It has no checksum,
 * because a grant counts only if at least two copies have it.
 */
final class PolicyCopies {
  /** Fails with {@code NOT_FOUND} if the coordinator has no copy. */
  static final RpcMethod<Empty, Policy> GET_POLICY_COPY =
      RpcMethod.ofProtobuf(
          453, "GetPolicyCopy", TrafficClass.CONTROL, Empty.parser(), Policy.parser());

  /** Returns the stored policy, once the coordinator's copy of it is durable. */
  static final RpcMethod<Empty, Policy> REFRESH_POLICY_COPY =
      RpcMethod.ofProtobuf(
          454, "RefreshPolicyCopy", TrafficClass.CONTROL, Empty.parser(), Policy.parser());

  private static final String FILE_NAME = "policy";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final Environment environment;
  private final Path dataDirectory;
  private final Path file;

  // Guarded by this.
  private @Nullable DirectoryIdentity directoryIdentity;

  // Confined to the event loop.
  private CompletableFuture<?> lastWrite = Futures.completedVoid();
  private Policy durablePolicy = Policy.getDefaultInstance();

  PolicyCopies(Environment environment, Path dataDirectory) {
    this.environment = environment;
    this.dataDirectory = dataDirectory;
    this.file = dataDirectory.resolve(FILE_NAME);
    Futures.logFailure(
        DiskTasks.runOnDisk(environment, this::checkDirectory), "identifying " + dataDirectory);
  }

  /**
   * Returns the grants that every copy has, or nothing unless a majority of {@code coordinators}
   * returns a copy.
   */
  static CompletableFuture<Optional<Policy>> fetchCommonGrants(
      Transport transport, List<Address> coordinators) {
    return callCoordinators(
        coordinators,
        address ->
            transport.call(address, GET_POLICY_COPY, Empty.getDefaultInstance(), CALL_TIMEOUT));
  }

  /**
   * As {@link #fetchCommonGrants}, within {@code timeout}. A coordinator that has lost its disk
   * counts with {@code emptyDiskPolicy}, if that is not null.
   */
  static CompletableFuture<Optional<Policy>> fetchUnrevokedGrants(
      Transport transport,
      List<Address> coordinators,
      @Nullable Policy emptyDiskPolicy,
      Duration timeout) {
    return callCoordinators(
        coordinators,
        address ->
            transport
                .call(address, GET_POLICY_COPY, Empty.getDefaultInstance(), timeout)
                .exceptionallyCompose(
                    failure ->
                        emptyDiskPolicy != null
                                && StoreException.getCode(failure) == ErrorCode.NOT_FOUND
                            ? CompletableFuture.completedFuture(emptyDiskPolicy)
                            : CompletableFuture.failedFuture(failure)));
  }

  /**
   * Completes once a majority of {@code coordinators} has copied the stored policy. {@link
   * #fetchCommonGrants} then returns no grant that the policy lacks.
   */
  static CompletableFuture<Void> refreshMajority(Transport transport, List<Address> coordinators) {
    return callCoordinators(
            coordinators,
            address ->
                transport.call(
                    address, REFRESH_POLICY_COPY, Empty.getDefaultInstance(), CALL_TIMEOUT))
        .thenAccept(
            policy -> {
              if (policy.isEmpty()) {
                throw new StoreException(
                    ErrorCode.UNAVAILABLE, "no majority of the coordinators has copied them");
              }
            });
  }

  private static CompletableFuture<Optional<Policy>> callCoordinators(
      List<Address> coordinators, Function<Address, CompletableFuture<Policy>> call) {
    var copies = new ArrayList<Policy>();
    List<CompletableFuture<Void>> calls =
        coordinators.stream()
            .map(CoordinatorSettings::getRpcAddress)
            .map(address -> call.apply(address).thenAccept(copies::add))
            .toList();
    return Futures.awaitEnd(Futures.awaitAll(calls))
        .thenApply(
            _ ->
                isMajority(copies, coordinators.size())
                    ? copies.stream().reduce(Policies::intersectPolicies)
                    : Optional.empty());
  }

  /** After a growth, a majority of the caller's shorter list can be a minority. */
  private static boolean isMajority(List<Policy> copies, int knownCoordinatorCount) {
    int coordinatorCount =
        copies.stream()
            .mapToInt(Policy::getCoordinatorCount)
            .reduce(knownCoordinatorCount, Math::max);
    return copies.size() > coordinatorCount / 2;
  }

  /** Starts to replace an outdated file, unless a write is running. Called after each refresh. */
  void writeCopy(Policy current) {
    if (lastWrite.isDone() && !current.equals(durablePolicy)) {
      lastWrite =
          DiskTasks.runOnDisk(
                  environment,
                  () -> {
                    checkDirectory();
                    DurableFiles.replaceFile(file, current.toByteArray(), this::checkDirectory);
                    checkDirectory();
                  })
              .thenRun(() -> durablePolicy = current);
      Futures.logFailure(lastWrite, "writing " + file);
    }
  }

  /** Returns {@code current} after the running write, or fails if the file has another policy. */
  CompletableFuture<Policy> awaitCopy(Policy current) {
    return Futures.awaitEnd(lastWrite)
        .thenCompose(
            _ ->
                current.equals(durablePolicy)
                    ? CompletableFuture.completedFuture(current)
                    : Futures.fail(ErrorCode.UNAVAILABLE, file + " is outdated"));
  }

  CompletableFuture<Policy> readCopy() {
    return DiskTasks.supplyOnDisk(
        environment,
        () -> {
          checkDirectory();
          if (Files.notExists(file)) {
            throw new StoreException(ErrorCode.NOT_FOUND, file + " does not exist");
          }
          return Policies.decodePolicy(Files.readAllBytes(file));
        });
  }

  /** Throws if a mount has replaced the directory that the first call found. Blocks. */
  private synchronized void checkDirectory() throws IOException {
    if (directoryIdentity == null) {
      DurableFiles.createDirectories(dataDirectory);
      directoryIdentity = DirectoryIdentity.readIdentity(dataDirectory);
    }
    directoryIdentity.checkDirectory("coordinator");
  }
}
