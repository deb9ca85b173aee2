package io.regionstore.region.core;

import io.regionstore.protocol.RegionState;

/**
 * The state of a region on its host. These are all the transitions; any other throws {@link
 * IllegalStateException}.
 *
 * <pre>
 * Opening    -> Online      the region is claimed, and its logs are replayed
 * Online     -> Preparing   a split, a merge or a move starts
 * Preparing  -> Committing  it takes the region offline; a move may repeat this
 * Preparing  -> Online      it fails before that
 * Committing -> Online      it is rolled back
 * any above  -> Lost        the metadata rejects a commit of this host
 * any above  -> Closed      the region is replaced, has moved, or its table is dropped
 * Lost       -> Closed      the same
 * </pre>
 *
 * <p>A region can be lost or closed between any two steps of a protocol. The transitions that
 * continue a protocol therefore leave those two states unchanged, and do not throw.
 */
sealed interface RegionLifecycle {
  /** Offline until {@code job} has recovered the region, or has taken it over from its owner. */
  record Opening(Job job) implements RegionLifecycle {}

  /** Serves requests, and is in no protocol. */
  record Online() implements RegionLifecycle {}

  /** Serves requests while {@code job} prepares the change that {@code kind} names. */
  record Preparing(RegionState kind, Job job) implements RegionLifecycle {}

  /** Offline until the commit of {@code job} has a definite outcome. */
  record Committing(RegionState kind, Job job) implements RegionLifecycle {}

  /**
   * The metadata no longer lets this host change the region. Its record may still name this host's
   * log, so its memtables go on pinning that log.
   */
  record Lost() implements RegionLifecycle {}

  /** Has released its memtables. */
  record Closed() implements RegionLifecycle {}

  default RegionLifecycle transitionToPreparing(RegionState kind, Job job) {
    return switch (this) {
      case Online _ -> new Preparing(kind, job);
      case Opening _, Preparing _, Committing _, Lost _, Closed _ ->
          throw createTransitionError(Preparing.class);
    };
  }

  default RegionLifecycle transitionToCommitting() {
    return switch (this) {
      case Preparing(var kind, var job) -> new Committing(kind, job);
      case Committing _, Lost _, Closed _ -> this;
      case Opening _, Online _ -> throw createTransitionError(Committing.class);
    };
  }

  default RegionLifecycle transitionToOnline() {
    return switch (this) {
      case Opening _, Preparing _, Committing _ -> new Online();
      case Lost _, Closed _ -> this;
      case Online _ -> throw createTransitionError(Online.class);
    };
  }

  default RegionLifecycle transitionToLost() {
    return isOwned() ? new Lost() : this;
  }

  default RegionLifecycle transitionToClosed() {
    return switch (this) {
      case Opening _, Online _, Preparing _, Committing _, Lost _ -> new Closed();
      case Closed _ -> throw createTransitionError(Closed.class);
    };
  }

  default boolean isServing() {
    return this instanceof Online || this instanceof Preparing;
  }

  /** Returns whether this host can still commit changes to the region. */
  default boolean isOwned() {
    return !(this instanceof Lost || this instanceof Closed);
  }

  /** Returns the job that holds the region in this state, or a job that has ended. */
  default Job getTransitionJob() {
    return switch (this) {
      case Opening(var job) -> job;
      case Preparing(_, var job) -> job;
      case Committing(_, var job) -> job;
      case Online _, Lost _, Closed _ -> Job.createEnded();
    };
  }

  /** Returns the state as the master and operators see it. */
  default RegionState getReportedState() {
    return switch (this) {
      case Opening _ -> RegionState.OPENING;
      case Online _ -> RegionState.ONLINE;
      case Preparing(var kind, _) -> kind;
      case Committing(var kind, _) -> kind;
      case Lost _, Closed _ -> RegionState.UNASSIGNED;
    };
  }

  private IllegalStateException createTransitionError(Class<? extends RegionLifecycle> target) {
    return new IllegalStateException(
        "illegal region transition from state=%s to state=%s"
            .formatted(getClass().getSimpleName(), target.getSimpleName()));
  }
}
