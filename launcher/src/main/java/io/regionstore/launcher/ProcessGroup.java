package io.regionstore.launcher;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Detaches a server of a local cluster from the signals to its launcher's process group.
 *
 * <p>A session of its own would do that too, but Linux then schedules the server as one group. The
 * nice value of its background threads would mean nothing to the other servers. See
 * journal/cpu-scheduling.md.
 */
final class ProcessGroup {
  private ProcessGroup() {}

  /** Makes this process the leader of a new group. A session leader is one already. */
  @SuppressWarnings("restricted") // The JVM options enable native access.
  static void startNewGroup() {
    Linker linker = Linker.nativeLinker();
    MethodHandle setProcessGroup =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setpgid"),
            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    try {
      setProcessGroup.invokeExact(0, 0);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call setpgid", failure);
    }
  }
}
