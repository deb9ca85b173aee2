package io.regionstore.backup;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.concurrent.Executor;

/** A server's access to object storage. Thread-safe. */
public interface StorageProvider {
  /** The provider of a server that has no object storage. */
  StorageProvider NONE =
      location -> {
        throw new StoreException(ErrorCode.INVALID_ARGUMENT, "this server has no object storage");
      };

  /** Does no I/O. Servers call {@link #openDestination}. */
  BackupStorage openStorage(S3Location location);

  /**
   * Throws {@code INVALID_ARGUMENT} unless {@code settings} allow {@code location}. Does no I/O.
   */
  default BackupStorage openDestination(Settings settings, String location) {
    S3Location parsedLocation = S3Location.parse(location);
    List<S3Location> destinations = BackupSettings.parseDestinations(settings);
    checkArgument(
        destinations.stream().anyMatch(destination -> destination.contains(parsedLocation)),
        "'%s' is outside the servers' setting %s, which is %s"
            .formatted(
                parsedLocation,
                BackupSettings.DESTINATIONS.key(),
                destinations.isEmpty() ? "empty" : destinations));
    return openStorage(parsedLocation);
  }

  /** Returns the executor for the blocking calls to a storage. */
  default Executor getExecutor(Environment environment) {
    return environment.getDiskExecutor();
  }
}
