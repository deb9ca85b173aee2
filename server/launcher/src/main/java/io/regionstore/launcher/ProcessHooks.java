package io.regionstore.launcher;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordinator.DiskHook;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Environment;
import java.nio.file.Path;

/**
 * Lets a test's own main class wrap everything that a role does I/O through. No setting or option
 * installs hooks, so a normal deployment cannot reach them.
 *
 * <p>Each method is called at most once per shard or disk, in the order below, before the role
 * starts.
 */
public interface ProcessHooks {
  ProcessHooks NONE = new ProcessHooks() {};

  default Environment wrapEnvironment(Environment environment) {
    return environment;
  }

  default Transport wrapTransport(Transport transport) {
    return transport;
  }

  /** Not called for a coordinator. */
  default CoordinationStore wrapCoordinationStore(CoordinationStore store) {
    return store;
  }

  /**
   * Called only for a file server: for its data directory, and for a separate journal directory.
   */
  default Disk wrapDisk(Disk disk, Path directory) {
    return disk;
  }

  /** Called only for a coordinator. */
  default DiskHook createDiskHook() {
    return DiskHook.NONE;
  }
}
