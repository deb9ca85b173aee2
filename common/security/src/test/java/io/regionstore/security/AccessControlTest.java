package io.regionstore.security;

import static io.regionstore.security.ClientRights.ALL_TABLES;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.AddRestoreRegionsRequest;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AppendRestoreFileRequest;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.CreateRestoreFileRequest;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DeclareNodeLostRequest;
import io.regionstore.protocol.DeleteRangeRequest;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.LoadRequest;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.ReadChangesRequest;
import io.regionstore.protocol.ReadSnapshotFileRequest;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.UpdateRequest;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallGuard;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rights of the client "reader", with the policy in a simulated coordination store. */
class AccessControlTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String CLIENT_NAME = "reader";
  private static final Map<Long, String> TABLE_NAMES_BY_ID = Map.of(1L, "first", 2L, "second");

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process =
      simulation.startProcess(
          "server", new Settings(Map.of("coordinators", "first:1,second:1,third:1")));
  private final ProcessContext context = process.getContext();
  private final PolicyStore store = new PolicyStore(context.coordinationStore());
  private AccessControl accessControl;
  private CallGuard guard;

  @BeforeEach
  void createGuard(@TempDir Path root) throws IOException {
    var directory = new SecurityDirectory(root);
    directory.initialize(List.of("server"), Duration.ofDays(1));
    accessControl =
        new AccessControl(
            context.environment(),
            context.settings(),
            Credential.load(directory.getServerDirectory("server")),
            context.coordinationStore());
    accessControl.setFencedMethods(DataMethods::isDataMethod);
    context.environment().getEventLoop().execute(accessControl::start);
    Instant expiry =
        Instant.ofEpochMilli(context.environment().getWallClockMicros() / 1_000)
            .plus(Duration.ofDays(1));
    guard =
        new ClientGuard(
            new Caller.Client(
                accessControl, new CallerIdentity(CLIENT_NAME, expiry.toEpochMilli())),
            TABLE_NAMES_BY_ID::get);
  }

  @Test
  void everyPublicMethodHasRule() throws IllegalAccessException {
    for (Class<?> type :
        List.of(
            DataMethods.class,
            AdminMethods.class,
            BackupMethods.class,
            OperatorMethods.class,
            ReplicationMethods.class)) {
      for (Field field : type.getFields()) {
        if (field.get(null) instanceof RpcMethod<?, ?> method) {
          assertThat(ClientGuard.hasRule(method.id()))
              .as("ClientGuard has a rule for %s", method.name())
              .isTrue();
        }
      }
    }
  }

  @Test
  void fileTransfersRequireAdminRight() {
    grantRight(ALL_TABLES, Right.READ);
    grantRight(ALL_TABLES, Right.WRITE);

    assertThat(
            Arrays.asList(
                findDenial(
                    BackupMethods.READ_SNAPSHOT_FILE, ReadSnapshotFileRequest.getDefaultInstance()),
                findDenial(
                    BackupMethods.CREATE_RESTORE_FILE,
                    CreateRestoreFileRequest.getDefaultInstance()),
                findDenial(
                    BackupMethods.APPEND_RESTORE_FILE,
                    AppendRestoreFileRequest.getDefaultInstance()),
                findDenial(
                    BackupMethods.ADD_RESTORE_REGIONS,
                    AddRestoreRegionsRequest.getDefaultInstance())))
        .containsOnly(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void administratorCannotCallInternalMethods() {
    grantRight(ALL_TABLES, Right.ADMIN);
    for (int methodId = 200; methodId <= 0xffff; methodId++) {
      assertThat(ClientGuard.hasRule(methodId)).isFalse();
    }
    assertThatThrownBy(() -> guard.checkMethod(ClusterMethods.COMMIT.id()))
        .hasMessageContaining("requires a server credential");
  }

  @Test
  void rejectsRetryablyBeforeFirstPolicyIsRead() {
    assertThat(findDenial(DataMethods.GET, createGet(1))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void keepsGrantsWithoutQuorumAndMakesDenialsRetryable() {
    var write = new WriteRequest(1, 1, new byte[0], 0);
    grantRight(ALL_TABLES, Right.READ);
    simulation.getCoordination().setAvailable(false);
    simulation.runFor(TIMEOUT);
    assertThat(findDenial(DataMethods.GET, createGet(1))).isNull();
    assertThat(findDenial(DataMethods.WRITE, write)).isEqualTo(ErrorCode.UNAVAILABLE);

    simulation.getCoordination().setAvailable(true);
    simulation.runFor(TIMEOUT);
    assertThat(findDenial(DataMethods.WRITE, write)).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void denialIsRetryableIfGrantPrecedesPeriodicRead(boolean hasOtherRight) {
    simulation.runFor(Duration.ofSeconds(2));
    if (hasOtherRight) {
      grantRight("first", Right.WRITE);
    }
    awaitOnLoop(() -> store.changePolicy(createAddition("first", Right.READ), CallerIdentity.SELF));

    assertThat(findDenial(DataMethods.GET, createGet(1))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(findDenial(DataMethods.GET, createGet(1))).isNull();
  }

  @Test
  void unfencedMethodSeesRevocationBeforePeriodicRead() {
    grantRight(ALL_TABLES, Right.ADMIN);
    revokeAllRights();

    assertThat(findDenial(DataMethods.GET, createGet(1))).isNull();
    assertThat(findDeclarationDenial()).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void fileTransferRequiresQuorum() {
    grantRight(ALL_TABLES, Right.ADMIN);
    simulation.getCoordination().setAvailable(false);

    assertThat(
            findDenial(
                BackupMethods.READ_SNAPSHOT_FILE, ReadSnapshotFileRequest.getDefaultInstance()))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void revokedAdministratorCannotGrantThroughOutdatedProcess() {
    grantRight(ALL_TABLES, Right.ADMIN);
    revokeAllRights();

    assertThatThrownBy(
            () ->
                awaitOnLoop(
                    () ->
                        store.changePolicy(
                            createAddition(ALL_TABLES, Right.ADMIN), guard.getIdentity())))
        .hasMessageContaining("lacks the admin right");
    assertThat(awaitOnLoop(store::readPolicy)).isEqualTo(Policies.INITIAL);
  }

  @Test
  void majorityOfPolicyCopiesAllowsOnlyRecoveryMethodsWithoutQuorum() {
    simulation.getCoordination().setAvailable(false);
    accessControl.startFetchingPolicyCopies(context.transport());
    Policy adminPolicy =
        Policies.applyChange(Policies.INITIAL, createAddition(ALL_TABLES, Right.ADMIN));
    servePolicyCopy("first:1", adminPolicy);
    assertThat(findDeclarationDenial()).isEqualTo(ErrorCode.UNAVAILABLE);

    servePolicyCopy("second:1", adminPolicy);
    assertThat(findDeclarationDenial()).isNull();
    assertThat(findDenial(DataMethods.GET, createGet(1))).isEqualTo(ErrorCode.UNAVAILABLE);

    simulation.getCoordination().setAvailable(true);
    simulation.runFor(TIMEOUT);
    assertThat(findDeclarationDenial()).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"first:1", "second:1", "third:1"})
  void revocationInOnePolicyCopyOverridesOtherCopies(String revokingAddress) {
    simulation.getCoordination().setAvailable(false);
    accessControl.startFetchingPolicyCopies(context.transport());
    Policy adminPolicy =
        Policies.applyChange(Policies.INITIAL, createAddition(ALL_TABLES, Right.ADMIN));
    for (String address : List.of("first:1", "second:1", "third:1")) {
      servePolicyCopy(address, address.equals(revokingAddress) ? Policies.INITIAL : adminPolicy);
    }
    assertThat(findDeclarationDenial()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void policyCopiesShowRevocationToStalledSession() {
    Policy adminPolicy = grantAdminRightAndStallSession();
    servePolicyCopy("first:1", adminPolicy);
    servePolicyCopy("second:1", Policies.INITIAL);

    assertThat(findDeclarationDenial()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(findDenial(AdminMethods.LIST_NODES, Empty.getDefaultInstance()))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void minorityOfCoordinatorsAllowsListingButNoDeclaration() {
    Policy adminPolicy = grantAdminRightAndStallSession();
    servePolicyCopy("first:1", adminPolicy);
    assertThat(findDenial(AdminMethods.LIST_NODES, Empty.getDefaultInstance())).isNull();
    assertThat(findDeclarationDenial()).isEqualTo(ErrorCode.UNAVAILABLE);

    servePolicyCopy("second:1", adminPolicy);
    assertThat(findDeclarationDenial()).isNull();
  }

  @Test
  void coordinatorWithEmptyDiskCountsForDeclaration(@TempDir Path emptyDirectory) {
    servePolicyCopy("first:1", grantAdminRightAndStallSession());
    ProcessContext coordinator = startCoordinator("second:1");
    var copies = new PolicyCopies(coordinator.environment(), emptyDirectory);
    coordinator.transport().serve(PolicyCopies.GET_POLICY_COPY, _ -> copies.readCopy());

    assertThat(findDeclarationDenial()).isNull();
    assertThatThrownBy(this::verifyAdminRight).hasMessageContaining("cannot be verified");
  }

  @Test
  void userDataRequiresMajorityOfPolicyCopies() {
    Policy adminPolicy = grantAdminRightAndStallSession();
    servePolicyCopy("first:1", adminPolicy);
    assertThatThrownBy(this::verifyAdminRight).hasMessageContaining("cannot be verified");

    servePolicyCopy("second:1", adminPolicy);
    verifyAdminRight();
  }

  @Test
  void twoOfThreeKnownCoordinatorsAreNoMajorityAfterGrowth(@TempDir Path root) {
    grantRight(ALL_TABLES, Right.ADMIN);
    Supplier<CompletableFuture<Void>> refresh =
        () ->
            PolicyCopies.refreshMajority(
                context.transport(), context.settings().get(CoordinatorSettings.COORDINATORS));
    startCoordinatorOfFive("first:1", root.resolve("first"));
    startCoordinatorOfFive("second:1", root.resolve("second"));
    assertThatThrownBy(() -> awaitOnLoop(refresh)).hasMessageContaining("no majority");

    accessControl.startFetchingPolicyCopies(context.transport());
    simulation.getCoordination().setAvailable(false);
    assertThatThrownBy(this::verifyAdminRight).hasMessageContaining("cannot be verified");

    simulation.getCoordination().setAvailable(true);
    startCoordinatorOfFive("third:1", root.resolve("third"));
    awaitOnLoop(refresh);
  }

  @Test
  void declaringNodeLostRequiresAdminOnAllTables() {
    grantRight("first", Right.ADMIN);
    assertThat(findDeclarationDenial()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    grantRight(ALL_TABLES, Right.ADMIN);
    assertThat(findDeclarationDenial()).isNull();
  }

  @Test
  void loadRequiresWriteRight() {
    grantRight("first", Right.READ);
    assertThat(findDenial(DataMethods.LOAD, LoadRequest.newBuilder().setTableId(1).build()))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void readAndWriteAreIndependentAndUpdateRequiresBoth() {
    var write = new WriteRequest(1, 1, new byte[0], 0);
    UpdateRequest update = UpdateRequest.newBuilder().setTableId(1).build();
    grantRight("first", Right.WRITE);
    assertThat(findDenial(DataMethods.WRITE, write)).isNull();
    assertThat(findDenial(DataMethods.GET, createGet(1))).isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(findDenial(DataMethods.LOAD, LoadRequest.newBuilder().setTableId(1).build()))
        .isNull();
    assertThat(
            findDenial(DataMethods.MULTI_SCAN, MultiScanRequest.newBuilder().setTableId(1).build()))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(findDenial(DataMethods.SCAN, ScanRequest.newBuilder().setTableId(1).build()))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(
            findDenial(
                DataMethods.READ_CHANGES, ReadChangesRequest.newBuilder().setTableId(1).build()))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(findDenial(DataMethods.UPDATE, update)).isEqualTo(ErrorCode.PERMISSION_DENIED);

    grantRight("first", Right.READ);
    assertThat(findDenial(DataMethods.UPDATE, update)).isNull();
  }

  @Test
  void rangeDeleteRequiresAdminRight() {
    DeleteRangeRequest request = DeleteRangeRequest.newBuilder().setTableId(1).build();
    grantRight("first", Right.READ);
    grantRight("first", Right.WRITE);
    assertThat(findDenial(DataMethods.DELETE_RANGE, request))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);

    grantRight("first", Right.ADMIN);
    assertThat(findDenial(DataMethods.DELETE_RANGE, request)).isNull();
  }

  @Test
  void tableWithoutRightLooksLikeUnknownTableById() {
    grantRight("first", Right.ADMIN);
    assertThat(findDenial(DataMethods.GET, createGet(2))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(findDenial(DataMethods.GET, createGet(3))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void metadataTableRequiresAdminOnAllTables() {
    grantRight(ALL_TABLES, Right.READ);
    assertThat(findDenial(DataMethods.GET, createGet(0))).isEqualTo(ErrorCode.PERMISSION_DENIED);
    grantRight(ALL_TABLES, Right.ADMIN);
    assertThat(findDenial(DataMethods.GET, createGet(0))).isNull();
  }

  @Test
  void dropWithoutNameRequiresAdminOnAllTables() {
    grantRight("first", Right.ADMIN);
    assertThat(
            findDenial(
                AdminMethods.DROP_TABLE, DropTableRequest.newBuilder().setTableId(2).build()))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void expiryEndsAccessOnOpenConnection() {
    grantRight("first", Right.READ);
    assertThat(findDenial(DataMethods.GET, createGet(1))).isNull();
    process.setClockOffset(Duration.ofDays(2));
    assertThat(findDenial(DataMethods.GET, createGet(1))).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void concurrentChangesAreAllStored() {
    awaitOnLoop(
        () ->
            Futures.awaitAll(
                Stream.of("a", "b", "c")
                    .map(
                        table ->
                            store.changePolicy(
                                createAddition(table, Right.READ), CallerIdentity.SELF))
                    .toList()));
    assertThat(awaitOnLoop(store::readPolicy).getGrantsList())
        .extracting(Grant::getTableName)
        .containsExactly(ALL_TABLES, "a", "b", "c");
  }

  private Policy grantAdminRightAndStallSession() {
    grantRight(ALL_TABLES, Right.ADMIN);
    Policy policy = awaitOnLoop(store::readPolicy);
    accessControl.startFetchingPolicyCopies(context.transport());
    simulation.getCoordination().setAvailable(false);
    return policy;
  }

  private ProcessContext startCoordinator(String coordinatorAddress) {
    return simulation
        .startProcess(
            coordinatorAddress,
            CoordinatorSettings.getRpcAddress(Address.parse(coordinatorAddress)),
            context.settings())
        .getContext();
  }

  private void startCoordinatorOfFive(String coordinatorAddress, Path dataDirectory) {
    ProcessContext coordinator = startCoordinator(coordinatorAddress);
    var coordinatorControl =
        new AccessControl(
            coordinator.environment(),
            new Settings(Map.of("coordinators", "first:1,second:1,third:1,fourth:1,fifth:1")),
            accessControl.getCredential(),
            coordinator.coordinationStore());
    coordinatorControl.servePolicyCopy(coordinator.transport(), dataDirectory);
    coordinator.environment().getEventLoop().execute(coordinatorControl::start);
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void verifyAdminRight() {
    var caller = new Caller.Client(accessControl, guard.getIdentity());
    simulation.await(
        accessControl.verifyRight(caller, Right.ADMIN, Duration.ofSeconds(1)), TIMEOUT);
  }

  private void servePolicyCopy(String coordinatorAddress, Policy policy) {
    startCoordinator(coordinatorAddress)
        .transport()
        .serve(PolicyCopies.GET_POLICY_COPY, _ -> completedFuture(policy));
    simulation.runFor(Duration.ofSeconds(5));
  }

  private ErrorCode findDeclarationDenial() {
    return findDenial(AdminMethods.DECLARE_NODE_LOST, DeclareNodeLostRequest.getDefaultInstance());
  }

  private void grantRight(String tableName, Right right) {
    awaitOnLoop(() -> store.changePolicy(createAddition(tableName, right), CallerIdentity.SELF));
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void revokeAllRights() {
    PolicyChange removal =
        PolicyChange.newBuilder()
            .addRemovals(Grant.newBuilder().setClientName(CLIENT_NAME))
            .build();
    awaitOnLoop(() -> store.changePolicy(removal, CallerIdentity.SELF));
  }

  private <T> T awaitOnLoop(Supplier<CompletableFuture<T>> action) {
    return simulation.await(
        Futures.invokeOn(context.environment().getEventLoop(), action), TIMEOUT);
  }

  /** Returns null if the guard lets the request reach its handler. */
  private <Q, R> ErrorCode findDenial(RpcMethod<Q, R> method, Q request) {
    Throwable failure =
        catchThrowable(
            () -> {
              try {
                guard.checkMethod(method.id());
              } catch (StoreException denial) {
                throw simulation.await(guard.confirmDenial(method.id(), denial), TIMEOUT);
              }
              CompletableFuture<Void> preparation = guard.prepareCall(method.id());
              if (preparation != null) {
                simulation.await(preparation, TIMEOUT);
              }
              simulation.await(
                  guard.invokeHandler(method, request, _ -> completedFuture(null)), TIMEOUT);
            });
    return failure == null ? null : StoreException.getCode(failure);
  }

  private static PolicyChange createAddition(String tableName, Right right) {
    return PolicyChange.newBuilder()
        .addAdditions(Policies.createGrant(CLIENT_NAME, tableName, right))
        .build();
  }

  private static GetRequest createGet(long tableId) {
    return GetRequest.newBuilder().setTableId(tableId).build();
  }
}
