package io.regionstore.security;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The processes that may enforce a copy of the policy. Confined to the event loop. */
public interface PolicyEnforcers {
  /**
   * Records this process durably. It precedes the first read of the policy, so that every change
   * either waits for this process or is part of that read.
   */
  CompletableFuture<Void> registerProcess();

  /**
   * Completes once no process can enforce a version below {@code policyVersion}. After {@code
   * timeout}, fails with {@code OUTCOME_UNKNOWN} and names those that may.
   */
  CompletableFuture<Void> awaitVersion(long policyVersion, Duration timeout);
}
