package io.regionstore.coordination;

import com.google.protobuf.Empty;
import io.regionstore.coordination.CoordinatorMessages.MemberReport;
import io.regionstore.coordination.CoordinatorMessages.MemberRequest;
import io.regionstore.coordination.CoordinatorMessages.PortProbeResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.EffectTracker;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists the coordinators and declares one lost. It calls the members directly, so it needs neither
 * a ZooKeeper session nor a quorum. Confined to the event loop of its transport.
 */
public final class CoordinatorAdmin {
  public static final RpcMethod<Empty, MemberReport> GET_REPORT =
      RpcMethod.ofProtobuf(
          401, "GetMemberReport", TrafficClass.CONTROL, Empty.parser(), MemberReport.parser());
  public static final RpcMethod<MemberRequest, Empty> VALIDATE_DECLARATION =
      RpcMethod.ofProtobuf(
          402, "ValidateDeclaration", TrafficClass.CONTROL, MemberRequest.parser(), Empty.parser());
  public static final RpcMethod<MemberRequest, Empty> STORE_DECLARATION =
      RpcMethod.ofProtobuf(
          403, "StoreDeclaration", TrafficClass.CONTROL, MemberRequest.parser(), Empty.parser());

  /** Makes a member connect to the ZooKeeper ports of a peer. Release 0.4.0 lacks this method. */
  public static final RpcMethod<MemberRequest, PortProbeResponse> PROBE_PEER_PORTS =
      RpcMethod.ofProtobuf(
          404,
          "ProbePeerPorts",
          TrafficClass.CONTROL,
          MemberRequest.parser(),
          PortProbeResponse.parser());

  /** Makes a follower listen on its quorum port for a probe. Release 0.4.0 lacks this method. */
  public static final RpcMethod<Empty, Empty> OPEN_QUORUM_PORT =
      RpcMethod.ofProtobuf(
          405, "OpenQuorumPort", TrafficClass.CONTROL, Empty.parser(), Empty.parser());

  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

  /** The timeout of a call between members, one of which precedes a validation's response. */
  public static final Duration PEER_CALL_TIMEOUT = Duration.ofSeconds(3);

  /** The timeout of a request for which a member contacts a peer. */
  public static final Duration REQUEST_TIMEOUT = PEER_CALL_TIMEOUT.plus(REPORT_TIMEOUT);

  /**
   * The state of one coordinator.
   *
   * @param name its process name, or its address if no reachable member has stored the name
   * @param isServing whether it leads or follows in an established quorum
   * @param awaitedNames the absent members without which it does not vote
   */
  public record Member(
      String name,
      Address address,
      boolean isReachable,
      boolean isServing,
      boolean isDeclaredLost,
      List<String> awaitedNames) {}

  private final Transport transport;
  private final Supplier<List<Address>> addressSupplier;

  /** {@code addresses} is the value of {@link CoordinatorSettings#COORDINATORS}. */
  public CoordinatorAdmin(Transport transport, List<Address> addresses) {
    this(transport, () -> addresses);
  }

  /** {@code addressSupplier} returns the current value of that setting. */
  public CoordinatorAdmin(Transport transport, Supplier<List<Address>> addressSupplier) {
    this.transport = transport;
    this.addressSupplier = addressSupplier;
  }

  /** Returns every member, in the configured order. A failed call makes a member unreachable. */
  public CompletableFuture<List<Member>> listMembers() {
    List<Address> addresses = addressSupplier.get();
    return Futures.collectAll(
            addresses.stream()
                .map(address -> fetchReport(address, addresses.size(), REPORT_TIMEOUT))
                .toList())
        .thenApply(
            reports ->
                IntStream.range(0, addresses.size())
                    .mapToObj(index -> describeMember(index, addresses, reports))
                    .toList());
  }

  /** Returns whether a member responds within {@code timeout} that it is in a quorum. */
  public CompletableFuture<Boolean> hasServingMember(Duration timeout) {
    List<Address> addresses = addressSupplier.get();
    return Futures.collectAll(
            addresses.stream()
                .map(address -> fetchReport(address, addresses.size(), timeout))
                .toList())
        .thenApply(
            reports ->
                reports.stream().flatMap(Optional::stream).anyMatch(MemberReport::getIsServing));
  }

  /**
   * Stores on every reachable member that the disk of the member with {@code name}, or with that
   * address, is lost. Idempotent.
   *
   * <p>Fails with {@code NOT_FOUND} for an unknown name, {@code UNAVAILABLE} if no member responds,
   * and {@code INVALID_ARGUMENT} if that member responds to this process or to another member, or
   * if no majority would remain.
   */
  public CompletableFuture<Void> declareLost(String name) {
    return declareLost(name, /* finalCheck= */ () -> {});
  }

  /** As {@link #declareLost(String)}, but stores nothing if {@code finalCheck} throws. */
  public CompletableFuture<Void> declareLost(String name, Runnable finalCheck) {
    return listMembers().thenCompose(members -> declareLost(name, members, finalCheck));
  }

  private CompletableFuture<Void> declareLost(
      String name, List<Member> members, Runnable finalCheck) {
    List<Member> reachableMembers = members.stream().filter(Member::isReachable).toList();
    if (reachableMembers.isEmpty()) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE, "no coordinator of " + addressSupplier.get() + " responds");
    }
    MemberRequest request =
        MemberRequest.newBuilder()
            .setAddress(getMember(name, members).address().toString())
            .build();
    // One stored declaration spreads to all members, so all must agree before any stores it.
    return callMembers(reachableMembers, VALIDATE_DECLARATION, request)
        .thenRun(finalCheck)
        .thenCompose(
            _ ->
                EffectTracker.reportFailureAsUnknown(
                    callMembers(reachableMembers, STORE_DECLARATION.withStrictTimeout(), request)));
  }

  private static Member getMember(String name, List<Member> members) {
    return members.stream()
        .filter(member -> member.name().equals(name) || member.address().toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new StoreException(
                    ErrorCode.NOT_FOUND,
                    "no coordinator is named '%s', expected one of %s"
                        .formatted(name, members.stream().map(Member::name).toList())));
  }

  private CompletableFuture<Void> callMembers(
      List<Member> members, RpcMethod<MemberRequest, Empty> method, MemberRequest request) {
    return Futures.awaitAll(
        members.stream()
            .map(member -> CoordinatorSettings.getRpcAddress(member.address()))
            .map(address -> transport.call(address, method, request, REQUEST_TIMEOUT))
            .toList());
  }

  private CompletableFuture<Optional<MemberReport>> fetchReport(
      Address address, int memberCount, Duration timeout) {
    return transport
        .call(
            CoordinatorSettings.getRpcAddress(address),
            GET_REPORT,
            Empty.getDefaultInstance(),
            timeout)
        .thenApply(
            report -> Optional.of(report).filter(_ -> report.getMemberNamesCount() == memberCount))
        .exceptionally(_ -> Optional.empty());
  }

  private Member describeMember(
      int index, List<Address> addresses, List<Optional<MemberReport>> reports) {
    MemberReport ownReport = reports.get(index).orElse(MemberReport.getDefaultInstance());
    return new Member(
        resolveName(index, addresses, reports),
        addresses.get(index),
        reports.get(index).isPresent(),
        ownReport.getIsServing(),
        reports.stream()
            .flatMap(Optional::stream)
            .anyMatch(report -> report.getLostIndexesList().contains(index)),
        ownReport.getAwaitedIndexesList().stream()
            .map(awaitedIndex -> resolveName(awaitedIndex, addresses, reports))
            .toList());
  }

  private String resolveName(
      int index, List<Address> addresses, List<Optional<MemberReport>> reports) {
    return Stream.concat(Stream.of(reports.get(index)), reports.stream())
        .flatMap(Optional::stream)
        .map(report -> report.getMemberNames(index))
        .filter(name -> !name.isEmpty())
        .findFirst()
        .orElse(addresses.get(index).toString());
  }
}
