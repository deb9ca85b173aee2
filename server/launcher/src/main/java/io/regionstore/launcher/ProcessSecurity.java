package io.regionstore.launcher;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.ZooKeeperTls;
import io.regionstore.master.Master;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.regionserver.ShardedRegionServer;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.OldServerException;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.ErrorReason;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.AccessControl;
import io.regionstore.security.CertificateNames;
import io.regionstore.security.PolicyService;
import io.regionstore.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies {@code security.mode} to one server process. */
final class ProcessSecurity {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessSecurity.class);
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);
  private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofHours(12);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private ProcessSecurity() {}

  /** Loads the credential of a server at {@code address}, or throws {@code INVALID_ARGUMENT}. */
  static Credential loadCredential(Settings settings, Path configurationFile, Address address) {
    String directory = settings.get(SecuritySettings.CREDENTIAL);
    if (directory.isEmpty()) {
      throw createError(
          "security.mode=tls requires the setting " + SecuritySettings.CREDENTIAL.key());
    }
    if (!settings.values().containsKey(CoordinatorSettings.COORDINATORS.key())) {
      throw createError(
          "security.mode=tls requires the setting coordinators, which store the rights");
    }
    var credential = Credential.load(configurationFile.toAbsolutePath().resolveSibling(directory));
    if (!credential.isServerCertificate(credential.getCertificate())) {
      throw createError(
          "%s is not a server credential: no authority in %s has signed it"
              .formatted(credential, Credential.SERVER_CA_FILE_NAME));
    }
    checkHost(credential, credential.getCertificate(), address);
    credential.setReloadCheck(certificate -> checkHost(credential, certificate, address));
    return credential;
  }

  private static void checkHost(
      Credential credential, X509Certificate certificate, Address address) {
    if (!CertificateNames.hasHost(certificate, address.host())) {
      throw createError(
          "the credential %s was not issued for %s, the host of %s. Run 'regionstore security issue-server %s'"
              .formatted(credential, address.host(), ServerSettings.ADDRESS.key(), address.host()));
    }
  }

  /**
   * Binds the process's port. If the process has a credential, all its connections use TLS from
   * here on, and the result enforces the clients' rights.
   */
  static Optional<AccessControl> listen(
      ServerConfiguration configuration,
      ConfigurationSource configurationSource,
      NettyRuntime runtime)
      throws IOException {
    Address address = configuration.role().getRpcAddress(configuration.getListenAddress());
    Credential credential = configuration.credential();
    boolean hasRpcPort = configuration.role() != Role.GATEWAY; // It binds its gRPC port itself.
    if (credential == null) {
      if (hasRpcPort) {
        runtime.listen(address);
      }
      return Optional.empty();
    }
    ZooKeeperTls.enableTls(credential);
    runtime.callWithTls(credential);
    Environment environment = runtime.getEnvironment();
    Settings settings = configurationSource.getSettings();
    CoordinationStore store = configurationSource.connectStore(environment, runtime.getTransport());
    var accessControl = new AccessControl(environment, settings, credential, store);
    if (hasRpcPort) {
      runtime.listenWithTls(address, credential, accessControl::createGuard);
      var context =
          new ProcessContext(
              configuration.name(),
              configuration.address(),
              settings,
              environment,
              runtime.getTransport(),
              store);
      environment.getEventLoop().execute(() -> servePolicy(ClusterBinding.bindContext(context)));
    }
    return Optional.of(accessControl);
  }

  private static void servePolicy(ProcessContext context) {
    var registry = new MasterRegistry(context.coordinationStore());
    new PolicyService(
            context,
            () ->
                registry
                    .read()
                    .thenApply(claim -> claim.map(master -> Address.parse(master.getAddress()))))
        .start();
  }

  /** Makes a master or region server, which has not started, take part in changes of rights. */
  static void connectService(Service service, AccessControl accessControl) {
    if (service instanceof ShardedRegionServer regionServer) {
      regionServer.setPolicyRefresher(accessControl.getRefresher());
      accessControl.setTableNameFinder(regionServer::findTableName);
      accessControl.setFencedMethods(DataMethods::isDataMethod);
    } else if (service instanceof Master master) {
      master.setPolicyRefresher(accessControl.getRefresher());
      accessControl.setFencedMethods(master::isFencedMethod);
    }
  }

  /** Called on the event loop. */
  static void startAccessControl(
      ServerConfiguration configuration, NettyRuntime runtime, AccessControl accessControl) {
    if (configuration.role() == Role.COORDINATOR) {
      accessControl.servePolicyCopy(runtime.getTransport(), configuration.dataDirectory());
    }
    accessControl.start();
    accessControl.startFetchingPolicyCopies(runtime.getTransport());
    warnOfExpiry(accessControl.getCredential());
    PeriodicTasks.repeatAtInterval(
        runtime.getEnvironment().getEventLoop(),
        EXPIRY_CHECK_INTERVAL,
        () -> true,
        () -> warnOfExpiry(accessControl.getCredential()));
  }

  /**
   * Fails if most coordinators reject this process's release, its credential, or its lack of one,
   * which ZooKeeper's client would report only as a lost connection. Called on the event loop.
   */
  static CompletableFuture<Void> probeCoordinators(Settings settings, Transport transport) {
    List<Address> coordinators = settings.get(CoordinatorSettings.COORDINATORS);
    var rejections = new ArrayList<String>();
    return Futures.awaitAll(
            coordinators.stream()
                .map(Role.COORDINATOR::getRpcAddress)
                .map(
                    address ->
                        transport
                            .call(
                                address,
                                NodeMethods.PROBE_COORDINATOR,
                                Empty.getDefaultInstance(),
                                PROBE_TIMEOUT)
                            .handle(
                                (_, failure) ->
                                    failure != null
                                        && isRejection(failure)
                                        && rejections.add(
                                            String.valueOf(Futures.unwrap(failure).getMessage()))))
                .toList())
        .thenRun(
            () -> {
              if (rejections.size() > coordinators.size() / 2) {
                throw new StoreException(
                    ErrorCode.UNAUTHENTICATED, "cannot join the cluster: " + rejections.getFirst());
              }
            });
  }

  /**
   * Serves {@link #probeCoordinators} on a coordinator. Releases up to 0.2.0 probe with {@code
   * GET_CLUSTER_INFO}, which no client sends to a coordinator.
   */
  static void serveProbes(Transport transport) {
    transport.serve(NodeMethods.PROBE_COORDINATOR, CompletableFuture::completedFuture);
    transport.serve(
        DataMethods.GET_CLUSTER_INFO,
        _ -> CompletableFuture.failedFuture(new OldServerException()));
  }

  private static boolean isRejection(Throwable failure) {
    return StoreException.getCode(failure) == ErrorCode.UNAUTHENTICATED
        || StoreException.hasReason(failure, ErrorReason.OLD_CALLEE);
  }

  private static void warnOfExpiry(Credential credential) {
    Instant expiry = credential.getCertificate().getNotAfter().toInstant();
    if (Instant.now().plus(EXPIRY_WARNING_PERIOD).isAfter(expiry)) {
      LOGGER.warn("The credential {} expires at {}. Renew it", credential, expiry);
    }
  }

  private static StoreException createError(String message) {
    return new StoreException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
