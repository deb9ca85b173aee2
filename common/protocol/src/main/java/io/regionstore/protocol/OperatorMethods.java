package io.regionstore.protocol;

import io.regionstore.rpc.RpcMethod;
import java.time.Duration;

/**
 * The calls that upgrade, restart and reconfigure a running cluster. Every master and region server
 * serves them, and each is safe to repeat.
 */
public final class OperatorMethods {
  /** For this long after {@link #CHECK_NODE_STOP} has allowed a stop, it allows none of a peer. */
  public static final Duration STOP_RESERVATION_TIME = Duration.ofSeconds(30);

  public static final RpcMethod<Empty, UpgradeStatus> GET_UPGRADE_STATUS =
      AdminMethods.defineMethod(130, "GetUpgradeStatus", Empty.parser(), UpgradeStatus.parser());
  public static final RpcMethod<Empty, ConfigurationRecord> FINALIZE_UPGRADE =
      AdminMethods.defineMethod(
          131, "FinalizeUpgrade", Empty.parser(), ConfigurationRecord.parser());
  public static final RpcMethod<CheckNodeStopRequest, NodeStopCheck> CHECK_NODE_STOP =
      AdminMethods.defineMethod(
          132, "CheckNodeStop", CheckNodeStopRequest.parser(), NodeStopCheck.parser());

  public static final RpcMethod<Empty, ConfigurationRecord> GET_CONFIGURATION =
      AdminMethods.defineMethod(
          133, "GetConfiguration", Empty.parser(), ConfigurationRecord.parser());
  public static final RpcMethod<ChangeSettingsRequest, ConfigurationRecord> CHANGE_SETTINGS =
      AdminMethods.defineMethod(
          134, "ChangeSettings", ChangeSettingsRequest.parser(), ConfigurationRecord.parser());

  public static final RpcMethod<RateLimit, ConfigurationRecord> CHANGE_RATE_LIMIT =
      AdminMethods.defineMethod(
          135, "ChangeRateLimit", RateLimit.parser(), ConfigurationRecord.parser());

  private OperatorMethods() {}
}
