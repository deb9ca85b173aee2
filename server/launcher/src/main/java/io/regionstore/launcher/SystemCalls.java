package io.regionstore.launcher;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The functions of the C library for which the JDK has no method. Thread-safe. */
public final class SystemCalls {
  /** Holds a {@code cpu_set_t} for the highest CPU number that a {@link CpuList} allows. */
  private static final int CPU_SET_BYTES = 1280;

  private static final int PRIO_PROCESS = 0;
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final int CLOCK_BOOTTIME = 7;
  private static final long FIONREAD = 0x541B;
  private static final long SIOCOUTQ = 0x5411;
  private static final int POLLERR = 0x8;
  private static final Map<String, MethodHandle> FUNCTIONS_BY_NAME = new ConcurrentHashMap<>();

  private SystemCalls() {}

  /** Makes this process the leader of a new process group. A session leader is one already. */
  static void startProcessGroup() {
    callFunction("setpgid", List.of(JAVA_INT, JAVA_INT), 0, 0);
  }

  public static boolean isTerminal(int fileDescriptor) {
    return callFunction("isatty", List.of(JAVA_INT), fileDescriptor) == 1;
  }

  /** Returns the kernel's id of the calling thread. Linux only, as are the following methods. */
  static int getThreadId() {
    return callFunction("gettid", List.of());
  }

  static int getNiceValue(int threadId) {
    return callFunction("getpriority", List.of(JAVA_INT, JAVA_INT), PRIO_PROCESS, threadId);
  }

  /** Does nothing if that would raise the priority without the privilege. */
  static void setNiceValue(int threadId, int niceValue) {
    callFunction(
        "setpriority", List.of(JAVA_INT, JAVA_INT, JAVA_INT), PRIO_PROCESS, threadId, niceValue);
  }

  /**
   * Returns {@code CLOCK_BOOTTIME}, which includes suspends, or {@link System#nanoTime} if the
   * kernel rejects that clock. A container can emulate {@code /proc/uptime} by the wall clock.
   */
  static long getBootTimeNanos() {
    return readClockNanos(CLOCK_BOOTTIME);
  }

  /**
   * Returns {@code CLOCK_MONOTONIC_RAW}, whose rate no time service adjusts, with that fallback.
   */
  static long getRawMonotonicNanos() {
    return readClockNanos(CLOCK_MONOTONIC_RAW);
  }

  private static long readClockNanos(int clockId) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment timespec = arena.allocate(JAVA_LONG, 2);
      if (callFunction("clock_gettime", List.of(JAVA_INT, ADDRESS), clockId, timespec) != 0) {
        return System.nanoTime();
      }
      return timespec.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + timespec.getAtIndex(JAVA_LONG, 1);
    }
  }

  /** Returns the CPUs on which the calling thread may run. */
  static BitSet getAffinity() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment cpuSet = arena.allocate(CPU_SET_BYTES);
      callFunction(
          "sched_getaffinity", List.of(JAVA_INT, JAVA_LONG, ADDRESS), 0, cpuSet.byteSize(), cpuSet);
      return BitSet.valueOf(cpuSet.asByteBuffer());
    }
  }

  /** Does nothing if the thread has exited. */
  static void setAffinity(int threadId, BitSet cpus) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment cpuSet = arena.allocateFrom(JAVA_BYTE, cpus.toByteArray());
      callFunction(
          "sched_setaffinity",
          List.of(JAVA_INT, JAVA_LONG, ADDRESS),
          threadId,
          cpuSet.byteSize(),
          cpuSet);
    }
  }

  /**
   * Returns how much the kernel holds of what was written to a pipe or socket, or 0 on an error.
   */
  public static int countQueuedBytes(int fileDescriptor, boolean isSocket) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment count = arena.allocate(JAVA_INT);
      callFunction(
          "ioctl",
          List.of(JAVA_INT, JAVA_LONG, ADDRESS),
          fileDescriptor,
          isSocket ? SIOCOUTQ : FIONREAD,
          count);
      return count.get(JAVA_INT, 0);
    }
  }

  /**
   * Waits up to {@code timeoutMillis} for an error of {@code fileDescriptor}. A pipe has one once
   * its reader has gone, and a socket once its peer has discarded unread bytes.
   */
  public static boolean awaitError(int fileDescriptor, int timeoutMillis) {
    try (Arena arena = Arena.ofConfined()) {
      // A struct pollfd: the descriptor, and the requested and returned events as two shorts.
      MemorySegment request = arena.allocateFrom(JAVA_INT, fileDescriptor, 0);
      callFunction("poll", List.of(ADDRESS, JAVA_LONG, JAVA_INT), request, 1L, timeoutMillis);
      return (request.get(JAVA_SHORT, 6) & POLLERR) != 0;
    }
  }

  @SuppressWarnings("restricted") // The JVM options enable native access.
  private static int callFunction(String name, List<MemoryLayout> parameters, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    MethodHandle function =
        FUNCTIONS_BY_NAME.computeIfAbsent(
            name,
            _ ->
                linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name),
                    FunctionDescriptor.of(JAVA_INT, parameters.toArray(MemoryLayout[]::new))));
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call " + name, failure);
    }
  }
}
