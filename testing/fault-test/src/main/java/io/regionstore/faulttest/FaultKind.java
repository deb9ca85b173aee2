package io.regionstore.faulttest;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The faults that a run draws from. */
enum FaultKind {
  KILL(6),
  PAUSE(6),
  TERMINATE(2),
  /** SIGTERM and a restart for each process of one role in turn. */
  ROLLING_RESTART(1),
  KILL_AT_FAILPOINT(8),
  PAUSE_AT_FAILPOINT(8),
  /** One process is partitioned from all others, and from the clients half of the time. */
  FULL_PARTITION(4),
  /** One process is partitioned from a random half of the others. */
  PARTIAL_PARTITION(4),
  ONE_WAY_PARTITION(4),
  SLOW_LINKS(2),
  /** The clocks of any number of masters, region servers and file servers jump. */
  CLOCK_JUMP(3),
  /**
   * The active master and one region server jump 200 days ahead, and the other region servers are
   * paused or partitioned.
   */
  MINORITY_CLOCK_JUMP(2),
  SLOW_DISK(2),
  FULL_DISK(2),
  /** Under a running file server, all disk calls fail, or only writes do, or all calls hang. */
  FAILED_DISK(3),
  /** Some or all file servers lose power, and with it their unsynced writes. */
  LOST_WRITES(3),
  /** All processes lose power. */
  POWER_LOSS(1),
  WIPED_DISK(2),
  ROLLED_BACK_DISK(2),
  CORRUPTED_DISK(2),
  /** Every write fails on one, some or all coordinators. */
  COORDINATOR_FULL_DISK(2),
  /** Every sync fails, or every write and sync hangs, on one, some or all coordinators. */
  COORDINATOR_FAILED_DISK(2),
  /** One, some or all coordinators lose power, and have the same torn record in their logs. */
  COORDINATOR_TORN_LOG(2);

  /** The kinds of a run without {@code --faults}. A change here changes every seed's schedule. */
  static final List<FaultKind> DEFAULT_KINDS = List.copyOf(EnumSet.range(KILL, CORRUPTED_DISK));

  private final int weight;

  FaultKind(int weight) {
    this.weight = weight;
  }

  static FaultKind drawKind(List<FaultKind> kinds, RandomGenerator random) {
    List<FaultKind> weightedKinds =
        kinds.stream().flatMap(kind -> Collections.nCopies(kind.weight, kind).stream()).toList();
    return weightedKinds.get(random.nextInt(weightedKinds.size()));
  }

  /** Returns whether this fault needs a healthy cluster, so that it cannot follow another one. */
  boolean mustBeFirst() {
    return switch (this) {
      case TERMINATE,
          MINORITY_CLOCK_JUMP,
          ROLLING_RESTART,
          FAILED_DISK,
          WIPED_DISK,
          ROLLED_BACK_DISK,
          CORRUPTED_DISK ->
          true;
      default -> false;
    };
  }

  /** Returns whether this fault can end a process. */
  boolean endsProcess() {
    return switch (this) {
      case PAUSE,
          FULL_PARTITION,
          PARTIAL_PARTITION,
          ONE_WAY_PARTITION,
          SLOW_LINKS,
          CLOCK_JUMP,
          MINORITY_CLOCK_JUMP,
          SLOW_DISK,
          FULL_DISK,
          FAILED_DISK,
          COORDINATOR_FULL_DISK,
          COORDINATOR_FAILED_DISK ->
          false;
      default -> true;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
