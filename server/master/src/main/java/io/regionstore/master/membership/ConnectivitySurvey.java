package io.regionstore.master.membership;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.ProbePeerRequest;
import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the region server processes that this master can call and be called by, and that reach the
 * file servers. The active master and its standbys use the same test, for which they call no file
 * server or coordinator, so their results differ only by their links.
 */
public final class ConnectivitySurvey {
  /** How long a success counts, and how long a difference between two masters must last. */
  public static final Duration WINDOW = Duration.ofSeconds(2);

  private static final Duration INTERVAL = WINDOW.dividedBy(4);

  /** Exceeds an MTU of 1,500 bytes, so that a link that drops full packets fails the probe. */
  private static final ByteString PADDING = ByteString.copyFrom(new byte[2_048]);

  private final ProcessContext context;
  private final Map<Address, Long> successNanosByAddress = new HashMap<>();
  private long lastStartNanos;

  public ConnectivitySurvey(ProcessContext context) {
    this.context = context;
    lastStartNanos = getNowNanos() - INTERVAL.toNanos();
  }

  /** Asks each of {@code addresses} to probe this process, unless the last survey is recent. */
  public void surveyServers(Collection<Address> addresses) {
    if (getNowNanos() - lastStartNanos < INTERVAL.toNanos()) {
      return;
    }
    lastStartNanos = getNowNanos();
    successNanosByAddress.keySet().removeIf(address -> !isConnected(address));
    ProbePeerRequest request =
        ProbePeerRequest.newBuilder()
            .setAddress(context.address().toString())
            .setTimeoutMillis(WINDOW.toMillis())
            .setRequiresFileServers(true)
            .setPadding(PADDING)
            .build();
    for (Address address : addresses) {
      var _ =
          context
              .transport()
              .call(address, ClusterMethods.PROBE_PEER, request, WINDOW.multipliedBy(2))
              .thenAccept(
                  response -> {
                    if (response.getHasResponded()) {
                      successNanosByAddress.put(address, getNowNanos());
                    }
                  });
    }
  }

  public boolean isConnected(Address address) {
    Long successNanos = successNanosByAddress.get(address);
    return successNanos != null && getNowNanos() - successNanos < WINDOW.toNanos();
  }

  private long getNowNanos() {
    return context.environment().getEventLoop().getMonotonicNanos();
  }
}
