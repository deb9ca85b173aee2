package io.regionstore.runtime;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * One process's copy of the cluster's feature level. It only rises, and may lag behind the copy of
 * another process. So code checks it before it writes or sends a {@link Feature}, and never before
 * it reads one. A server has the level before its first access to the coordination store completes.
 * Thread-safe.
 */
public final class FeatureGate {
  /** The level of a process that has not read the cluster's level. It enables no feature. */
  public static final int UNKNOWN_LEVEL = 0;

  private final AtomicInteger level;

  public FeatureGate(int initialLevel) {
    level = new AtomicInteger(initialLevel);
  }

  public int getLevel() {
    return level.get();
  }

  public boolean isEnabled(Feature feature) {
    return level.get() >= feature.getLevel();
  }

  /** Throws {@code INVALID_ARGUMENT}, with the operator's next step, unless {@link #isEnabled}. */
  public void checkEnabled(Feature feature) {
    if (!isEnabled(feature)) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "%s requires feature level %d, and the cluster has level %d: upgrade every process, and run 'regionstore upgrade finalize'"
              .formatted(feature, feature.getLevel(), level.get()));
    }
  }

  /** Has no effect unless {@code newLevel} is higher than the current level. */
  public void raiseLevel(int newLevel) {
    level.accumulateAndGet(newLevel, Math::max);
  }
}
