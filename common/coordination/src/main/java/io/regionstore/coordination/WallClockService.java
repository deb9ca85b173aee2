package io.regionstore.coordination;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.Setting;

/** The call with which the active master reads the wall clock of a process. */
public final class WallClockService {
  public static final Setting<String> HOST_ID =
      Setting.ofText(
          "server.host-id",
          "",
          "Identifies this machine in the vote on cluster time. If empty, it is the host of `server.address`.");

  public static final RpcMethod<Empty, WallClockReading> READ_WALL_CLOCK =
      RpcMethod.ofProtobuf(
          290, "ReadWallClock", TrafficClass.CONTROL, Empty.parser(), WallClockReading.parser());

  private WallClockService() {}

  /** Serves {@link #READ_WALL_CLOCK} on the transport of {@code process}. */
  public static void serveWallClock(ProcessContext process) {
    process.transport().serve(READ_WALL_CLOCK, _ -> completedFuture(readClocks(process)));
  }

  private static WallClockReading readClocks(ProcessContext process) {
    BootClockReading bootClock = process.environment().readBootClock();
    return WallClockReading.newBuilder()
        .setProcessName(process.name())
        .setHostId(process.settings().get(HOST_ID))
        .setWallClockMicros(process.environment().getWallClockMicros())
        .setBootId(bootClock.bootId())
        .setBootClockMicros(bootClock.timeMicros())
        .setSuspendMicros(bootClock.suspendMicros())
        .setSlewMicros(bootClock.slewMicros())
        .setIsSlewKnown(bootClock.isSlewKnown())
        .build();
  }
}
