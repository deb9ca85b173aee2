package io.regionstore.region.core;

import io.regionstore.protocol.Rejection;
import io.regionstore.runtime.MetricSink;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts rejected requests by {@link OverloadCause}, or else by their reason. */
final class RejectionCounter {
  private static final Map<String, String> CAUSE_NAMES_BY_MESSAGE =
      Arrays.stream(OverloadCause.values())
          .collect(Collectors.toUnmodifiableMap(OverloadCause::getMessage, OverloadCause::name));

  private final Map<String, Long> countsByName = new TreeMap<>();

  RejectionCounter() {
    CAUSE_NAMES_BY_MESSAGE.values().forEach(name -> countsByName.put(name, 0L));
  }

  void recordRejection(Rejection rejection) {
    String name =
        CAUSE_NAMES_BY_MESSAGE.getOrDefault(rejection.getMessage(), rejection.getReason().name());
    countsByName.merge(name, 1L, Long::sum);
  }

  void reportMetrics(MetricSink sink) {
    countsByName.forEach(
        (name, count) ->
            sink.addCounter(
                "request.rejections",
                "Requests with a rejected row",
                count.doubleValue(),
                "reason",
                name.toLowerCase(Locale.ROOT)));
  }
}
