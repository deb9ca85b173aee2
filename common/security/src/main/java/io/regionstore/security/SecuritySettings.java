package io.regionstore.security;

import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Units;
import java.time.Duration;
import java.util.List;

/** The settings that apply with {@code security.mode=tls}. */
public final class SecuritySettings {
  public static final Setting<String> CREDENTIAL =
      Setting.ofPath(
          "security.credential",
          "",
          "The directory of the server credential that `regionstore security` has issued for this"
              + " host. `security.mode=tls` requires it. A relative path starts at the directory of"
              + " the configuration file.");

  /** Each read costs the coordinators one transaction. */
  public static final Setting<Duration> RIGHTS_REFRESH_INTERVAL =
      new Setting<>(
          "security.rights-refresh-interval",
          "1s",
          "How often each process reads the clients' rights. It delays only a change whose command has failed with an unknown outcome.",
          Units::parsePositiveDuration);

  public static final Setting<String> REPLICATION_CREDENTIAL =
      Setting.ofPath(
          "security.replication-credential",
          "",
          "The absolute path of the client credential with which this cluster's replicas read from their source. If empty, they connect without TLS.");

  public static final List<Setting<?>> ALL =
      List.of(CREDENTIAL, REPLICATION_CREDENTIAL, RIGHTS_REFRESH_INTERVAL);

  private SecuritySettings() {}
}
