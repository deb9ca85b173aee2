package io.regionstore.launcher;

import io.regionstore.rpc.Address;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * One process of a local cluster, at one moment.
 *
 * @param pid empty if the process is not running. A paused process is running
 * @param dataDirectory stays empty for a master or region server
 */
public record ProcessStatus(
    String name, Role role, Address address, OptionalLong pid, Path dataDirectory, Path logFile) {

  public boolean isRunning() {
    return pid.isPresent();
  }
}
