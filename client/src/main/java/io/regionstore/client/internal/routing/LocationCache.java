package io.regionstore.client.internal.routing;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.rpc.Address;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The known owners of one table's keys, as disjoint intervals. For every key the epoch never falls:
 * a location replaces only those parts of older ones that it overlaps. Nothing is ever evicted,
 * since a wrong location costs only one rejection.
 */
final class LocationCache {
  /**
   * The keys in [startKey, endKey) of one region. An empty endKey is unbounded.
   *
   * @param owner null while the region has no live owner
   */
  record Interval(byte[] startKey, byte[] endKey, long epoch, @Nullable Address owner) {
    @Override
    public String toString() {
      return "Interval[startKey=%s, endKey=%s, epoch=%d, owner=%s]"
          .formatted(ByteText.format(startKey), ByteText.format(endKey), epoch, owner);
    }

    boolean endsAbove(byte[] key) {
      return endKey.length == 0 || Arrays.compareUnsigned(endKey, key) > 0;
    }

    /** Returns whether this interval ends above {@code other}. */
    boolean endsAbove(Interval other) {
      return other.endKey.length > 0 && endsAbove(other.endKey);
    }

    /** At one epoch a region has one owner, but not every server knows its address yet. */
    boolean supersedes(Interval other) {
      return epoch > other.epoch
          || (epoch == other.epoch && owner != null && !owner.equals(other.owner));
    }

    Interval withBounds(byte[] newStartKey, byte[] newEndKey) {
      return new Interval(newStartKey, newEndKey, epoch, owner);
    }
  }

  private static final byte[] UNBOUNDED = {};
  private static final long UNKNOWN_EPOCH = -1;

  // Covers the key space. An interval with UNKNOWN_EPOCH represents a range with no known location.
  private final NavigableMap<byte[], Interval> intervalsByStartKey =
      new TreeMap<>(Arrays::compareUnsigned);

  LocationCache() {
    putInterval(new Interval(UNBOUNDED, UNBOUNDED, UNKNOWN_EPOCH, null));
  }

  /**
   * Returns the interval that holds {@code key}, or if {@code isReverse}, the keys just below it.
   * In that case an empty key is the end of the table.
   */
  Interval findInterval(byte[] key, boolean isReverse) {
    Map.Entry<byte[], Interval> entry =
        !isReverse
            ? intervalsByStartKey.floorEntry(key)
            : key.length == 0
                ? intervalsByStartKey.lastEntry()
                : intervalsByStartKey.lowerEntry(key);
    return requireNonNull(entry).getValue();
  }

  /** Returns the lowest known region boundary above {@code key}, or null. */
  byte @Nullable [] findNextBoundary(byte[] key) {
    return intervalsByStartKey.higherKey(key);
  }

  /** Returns whether any key of {@code location} is cached with a higher epoch. */
  boolean hasHigherEpoch(RegionLocation location) {
    byte[] firstKey =
        findInterval(location.getStartKey().toByteArray(), /* isReverse= */ false).startKey();
    Map<byte[], Interval> overlapping =
        location.getEndKey().isEmpty()
            ? intervalsByStartKey.tailMap(firstKey)
            : intervalsByStartKey.subMap(firstKey, location.getEndKey().toByteArray());
    return overlapping.values().stream().anyMatch(cached -> cached.epoch() > location.getEpoch());
  }

  /** Adopts {@code location} wherever it is newer, and returns whether that changed anything. */
  boolean addLocation(RegionLocation location) {
    var added =
        new Interval(
            location.getStartKey().toByteArray(),
            location.getEndKey().toByteArray(),
            location.getEpoch(),
            location.getAddress().isEmpty()
                ? null
                : Address.parse(location.getAddress()).withShardIndex(location.getShardIndex()));
    boolean hasChanged = false;
    byte[] position = added.startKey();
    while (added.endsAbove(position)) {
      Interval cached = findInterval(position, /* isReverse= */ false);
      byte[] overlapEnd = cached.endsAbove(added) ? added.endKey() : cached.endKey();
      if (added.supersedes(cached)) {
        replacePart(cached, added.withBounds(position, overlapEnd));
        hasChanged = true;
      }
      if (overlapEnd.length == 0) {
        break;
      }
      position = overlapEnd;
    }
    return hasChanged;
  }

  private void replacePart(Interval cached, Interval part) {
    if (!Arrays.equals(cached.startKey(), part.startKey())) {
      putInterval(cached.withBounds(cached.startKey(), part.startKey()));
    }
    putInterval(part);
    if (cached.endsAbove(part)) {
      putInterval(cached.withBounds(part.endKey(), cached.endKey()));
    }
  }

  private void putInterval(Interval interval) {
    intervalsByStartKey.put(interval.startKey(), interval);
  }
}
