package io.regionstore.launcher;

import io.regionstore.coordination.ListenAddress;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.SecuritySettings;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The validated configuration of one server process.
 *
 * @param dataDirectory meaningful only if the role has a data directory
 * @param credential null unless {@code security.mode=tls}
 */
public record ServerConfiguration(
    Role role,
    String name,
    Address address,
    Path dataDirectory,
    Settings settings,
    @Nullable Credential credential) {

  /** Reads {@code file}, or throws {@code INVALID_ARGUMENT} with the setting that is wrong. */
  public static ServerConfiguration load(Role role, Path file) {
    var settings = new Settings(PropertiesFiles.readFile(file));
    SettingCatalog.validateSettings(settings);
    Address address = settings.get(ServerSettings.ADDRESS);
    AddressRules.checkAddress(role, address, settings);
    String dataDirectory = settings.get(ServerSettings.DATA_DIRECTORY);
    if (role.hasDataDirectory() && dataDirectory.isEmpty()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "a %s requires the setting %s".formatted(role, ServerSettings.DATA_DIRECTORY.key()));
    }
    if (!ServerSettings.usesTls(settings) && !settings.get(SecuritySettings.CREDENTIAL).isEmpty()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "security.credential is set, but has no effect without security.mode=tls");
    }
    String name = settings.get(ServerSettings.NAME);
    return new ServerConfiguration(
        role,
        name.isEmpty() ? AddressRules.createDefaultName(role, address, settings) : name,
        address,
        file.toAbsolutePath().resolveSibling(dataDirectory),
        settings,
        ServerSettings.usesTls(settings)
            ? ProcessSecurity.loadCredential(settings, file, address)
            : null);
  }

  /** Returns the first address that the process binds. {@link #address} is the advertised one. */
  public Address getListenAddress() {
    return ListenAddress.selectAddress(settings, address);
  }

  /** Parses {@code ROLE CONFIGURATION_FILE}, which a local cluster passes to its main class. */
  public static ServerConfiguration parseArguments(String[] arguments) {
    if (arguments.length != 2) {
      throw new IllegalArgumentException(
          "expected the arguments ROLE CONFIGURATION_FILE, got " + Arrays.toString(arguments));
    }
    return load(Role.parse(arguments[0]), Path.of(arguments[1]));
  }
}
