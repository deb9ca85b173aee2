package io.regionstore.launcher;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The functions of the C library for which the JDK has no method. Thread-safe. */
final class SystemCalls {
  private SystemCalls() {}

  /** Makes this process the leader of a new process group. A session leader is one already. */
  @SuppressWarnings("restricted") // The JVM options enable native access.
  static void startProcessGroup() {
    Linker linker = Linker.nativeLinker();
    MethodHandle function =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setpgid"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    try {
      function.invokeWithArguments(0, 0);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call setpgid", failure);
    }
  }
}
