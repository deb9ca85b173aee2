package io.regionstore.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnershipGuardTest {
  /** The session may have expired while the response was delayed, or the process was paused. */
  @Test
  void grantsNoLeaseIfConfirmationOutlastsMaxLeaseDuration() {
    var guard = new OwnershipGuard(OwnershipGuard.LEASE_DURATION);

    guard.confirmIfNeeded(
        timeout -> {
          Utils.sleep(timeout.toMillis() + 1);
          return true;
        });

    assertThat(guard.isUnconfirmed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "session.timeout.ms, , , 15",
    "session.timeout.ms, 6000, , -24",
    "session.timeout.ms, 6000, 60000, 30",
    "max.poll.interval.ms, , 38000, 8",
    "group.protocol, CONSUMER, , 10"
  })
  void limitsLeaseToMembershipTimeoutLessOperationTimeout(
      String property, String workerValue, String overrideValue, long expectedSeconds) {
    var workerProperties = new HashMap<String, String>();
    workerProperties.compute("consumer." + property, (name, absent) -> workerValue);
    var properties =
        new HashMap<>(
            Map.of(SinkConfig.SEEDS, "127.0.0.1:1", SinkConfig.TABLE, "t", SinkConfig.FAMILY, "f"));
    properties.compute("consumer.override." + property, (name, absent) -> overrideValue);

    var config = new SinkConfig(properties, new AbstractConfig(new ConfigDef(), workerProperties));

    assertThat(config.computeMaxLeaseDuration()).isEqualTo(Duration.ofSeconds(expectedSeconds));
  }
}
