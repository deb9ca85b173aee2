package io.regionstore.master.membership;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.ProbePeerRequest;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks a few region servers on other hosts whether a silent process responds to them. */
final class WitnessInquiry {
  /** One may have failed with the suspect, and another may be busy. */
  private static final int WITNESS_COUNT = 3;

  private int pendingCount;
  private boolean hasReachedSuspect;
  private @Nullable Address confirmingWitness;

  /** Each witness probes {@code suspect} once, and waits for {@code probeTimeout}. */
  WitnessInquiry(
      ProcessContext context, Address suspect, List<Address> candidates, Duration probeTimeout) {
    ProbePeerRequest request =
        ProbePeerRequest.newBuilder()
            .setAddress(suspect.toString())
            .setTimeoutMillis(probeTimeout.toMillis())
            .build();
    for (Address witness : chooseWitnesses(context, suspect, candidates)) {
      pendingCount++;
      Futures.handleOutcome(
          context
              .transport()
              .call(witness, ClusterMethods.PROBE_PEER, request, probeTimeout.multipliedBy(4)),
          (hasResponded, _) -> {
            pendingCount--;
            if (hasResponded != null && hasResponded.getValue()) {
              hasReachedSuspect = true;
            } else if (hasResponded != null) {
              confirmingWitness = witness;
            }
          });
    }
  }

  boolean isFinished() {
    return pendingCount == 0;
  }

  /** Returns a witness that has found the suspect silent, unless another has reached it. */
  @Nullable Address findConfirmingWitness() {
    return hasReachedSuspect ? null : confirmingWitness;
  }

  /**
   * A witness on the observer's host shares its links, so it counts only for a suspect on that
   * host. One on the suspect's host may have failed with it, and is the last choice.
   */
  private static List<Address> chooseWitnesses(
      ProcessContext context, Address suspect, List<Address> candidates) {
    String ownHost = context.address().host();
    var shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, context.environment().getRandom());
    return shuffled.stream()
        .filter(witness -> !witness.host().equals(ownHost) || suspect.host().equals(ownHost))
        .sorted(Comparator.comparing(witness -> witness.host().equals(suspect.host())))
        .limit(WITNESS_COUNT)
        .toList();
  }
}
