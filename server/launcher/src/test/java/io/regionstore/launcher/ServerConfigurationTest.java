package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.security.SecurityDirectory;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerConfigurationTest {
  /** The second address is reserved for documentation. Loading a file connects to nothing. */
  private static final String REMOTE_COORDINATOR_SETTING =
      "coordinators=127.0.0.1:7430,203.0.113.7:7430";

  @TempDir Path directory;

  @Test
  void resolvesDataDirectoryAgainstConfigurationFile() throws IOException {
    ServerConfiguration configuration =
        load(Role.FILE_SERVER, "server.address = 127.0.0.1:9 \nserver.data-directory=data");
    assertThat(configuration.dataDirectory().getParent()).isEqualTo(directory);
    assertThat(configuration.name()).isEqualTo("127.0.0.1:9");
  }

  @Test
  void rejectsUnknownKeyAndNamesNearestKey() {
    assertThatThrownBy(() -> load(Role.MASTER, "storage.blockcache_size=1GiB"))
        .hasMessage(
            "unknown setting storage.blockcache_size=1GiB: the nearest known key is"
                + " storage.block-cache-size");
  }

  @Test
  void namesUpgradeStepForRemovedTimeouts() {
    assertThatThrownBy(() -> load(Role.MASTER, "coordinator.absent-member-timeout=off"))
        .hasMessageContainingAll("absent-member-timeout was removed", "Delete it", "declare-lost");
    assertThatThrownBy(() -> load(Role.MASTER, "file-service.lost-replica-timeout=15s"))
        .hasMessageContainingAll("lost-replica-timeout was removed", "Delete it", "declare-lost");
  }

  @Test
  void rejectsInvalidValueOfAnotherRole() {
    assertThatThrownBy(() -> load(Role.MASTER, "server.disk-threads=many"))
        .hasMessageContainingAll("server.disk-threads=many", "a positive integer");
  }

  @Test
  void rejectsNonLoopbackAddressByDefault() {
    assertThatThrownBy(() -> load(Role.MASTER, "server.address=0.0.0.0:9"))
        .hasMessageContainingAll("not a loopback address", "security.mode=none");
  }

  @ParameterizedTest
  @CsvSource({
    "'', 127.0.0.1:7400",
    "0.0.0.0, 0.0.0.0:7400",
    "[::], [::]:7400",
    "0.0.0.0:9, 0.0.0.0:9"
  })
  void selectsListenAddress(String text, String expectedAddress) throws IOException {
    assertThat(
            load(Role.MASTER, "security.mode=none\nserver.listen-address=" + text)
                .getListenAddress())
        .hasToString(expectedAddress);
  }

  @ParameterizedTest
  @CsvSource({
    "0.0.0.0, not a loopback address",
    "127.0.0.1:65535, needs 2 consecutive ports",
    ":9, expected HOST:PORT"
  })
  void rejectsInvalidListenAddress(String text, String expectedMessage) {
    assertThatThrownBy(() -> load(Role.MASTER, "server.listen-address=" + text))
        .hasMessageContainingAll("server.listen-address=" + text, expectedMessage);
  }

  @Test
  void rejectsWildcardAddressWithoutSecurity() {
    assertThatThrownBy(() -> load(Role.MASTER, "server.address=0.0.0.0:9\nsecurity.mode=none"))
        .hasMessageContaining("cannot be a wildcard");
  }

  @Test
  void rejectsLoopbackAddressWithRemoteCoordinator() {
    assertThatThrownBy(() -> load(Role.REGION_SERVER, REMOTE_COORDINATOR_SETTING))
        .hasMessageStartingWith(
            "invalid setting server.address=127.0.0.1:7400: 127.0.0.1 is a loopback address, but"
                + " the coordinator 203.0.113.7:7430 is on another machine");
    assertThatThrownBy(
            () -> load(Role.MASTER, "server.address=localhost:9\n" + REMOTE_COORDINATOR_SETTING))
        .hasMessageContainingAll("server.address=localhost:9", "is a loopback address");
  }

  @Test
  void acceptsLoopbackGatewayWithRemoteCoordinator() throws IOException {
    assertThat(load(Role.GATEWAY, REMOTE_COORDINATOR_SETTING).name()).isEqualTo("127.0.0.1:7400");
  }

  @Test
  void defaultNameOfSecureLoopbackGatewayHasItsHostName() throws IOException {
    new SecurityDirectory(directory).initialize(List.of("127.0.0.1"), Duration.ofDays(1));
    String security = "security.mode=tls\nsecurity.credential=servers/127.0.0.1\n";

    assertThat(load(Role.GATEWAY, security + REMOTE_COORDINATOR_SETTING).name())
        .isEqualTo(
            "127.0.0.1:7400@" + Files.readString(Path.of("/proc/sys/kernel/hostname")).strip());
    assertThat(load(Role.GATEWAY, security + "coordinators=127.0.0.1:9").name())
        .isEqualTo("127.0.0.1:7400");
  }

  @Test
  void acceptsLoopbackAddressWithCoordinatorsOnAnyLocalInterface() throws IOException {
    String coordinators =
        NetworkInterface.networkInterfaces()
            .flatMap(NetworkInterface::inetAddresses)
            .filter(Inet4Address.class::isInstance)
            .map(host -> host.getHostAddress() + ":7430")
            .collect(Collectors.joining(","));
    assertThat(load(Role.MASTER, "coordinators=" + coordinators).name())
        .isEqualTo("127.0.0.1:7400");
  }

  @Test
  void tlsRequiresCredentialForOwnHost() throws IOException {
    new SecurityDirectory(directory).initialize(List.of("db1"), Duration.ofDays(1));
    assertThatThrownBy(() -> load(Role.MASTER, "security.mode=tls"))
        .hasMessage("security.mode=tls requires the setting security.credential");
    assertThatThrownBy(
            () ->
                load(
                    Role.MASTER,
                    "security.mode=tls\ncoordinators=127.0.0.1:9\nsecurity.credential=servers/db1"))
        .hasMessageContaining("was not issued for 127.0.0.1");
  }

  @Test
  void rejectsCredentialWithoutTls() {
    assertThatThrownBy(() -> load(Role.MASTER, "security.credential=servers/db1"))
        .hasMessageContaining("has no effect without security.mode=tls");
  }

  @Test
  void requiresDataDirectoryForCoordinator() {
    assertThatThrownBy(() -> load(Role.COORDINATOR, ""))
        .hasMessage("a coordinator requires the setting server.data-directory");
  }

  @Test
  void namesRequiredSettingThatIsAbsent() {
    assertThatThrownBy(() -> load(Role.MASTER, "").settings().get(CoordinatorSettings.COORDINATORS))
        .hasMessageStartingWith("the setting coordinators is required. The client addresses");
  }

  @Test
  void ignoresByteOrderMark() throws IOException {
    assertThat(load(Role.MASTER, "\uFEFFserver.name=first\r\n").name()).isEqualTo("first");
  }

  @Test
  void configurationReferenceIsCurrent() {
    assertThat(Path.of("../../docs/reference/configuration.md"))
        .as("docs/reference/configuration.md, which 'make docs' rewrites")
        .content(StandardCharsets.UTF_8)
        .isEqualTo(SettingCatalog.formatReference());
  }

  private ServerConfiguration load(Role role, String text) throws IOException {
    return ServerConfiguration.load(
        role, Files.writeString(directory.resolve("server.properties"), text));
  }
}
