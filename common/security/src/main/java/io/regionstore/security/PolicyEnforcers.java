package io.regionstore.security;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The processes that may enforce a copy of the policy. Confined to the event loop. */
public interface PolicyEnforcers {
  /**
   * Records this process durably. It precedes the first read of the policy, so that every change
   * either waits for this process or is part of that read. Completes with the deployment id of the
   * cluster that stores the policy.
   */
  CompletableFuture<Long> registerProcess();

  /** Records that this process serves no further request, so that no change waits for it. */
  CompletableFuture<Void> deregisterProcess();

  /**
   * Completes once no process can enforce a version below {@code policyVersion}. After {@code
   * timeout}, fails with {@code OUTCOME_UNKNOWN} and names those that may.
   */
  CompletableFuture<Void> awaitVersion(long policyVersion, Duration timeout);
}
