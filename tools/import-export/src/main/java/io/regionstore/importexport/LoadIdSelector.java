package io.regionstore.importexport;

import com.google.protobuf.ByteString;
import io.regionstore.client.LoadFile;
import io.regionstore.client.OperatorClient.LoadStatus;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadedRange;
import io.regionstore.protocol.NamedLoadIds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Turns a {@code --load-id} into the id that regions record. Under one {@code --load-id}, a key
 * range is loaded once: the same rows are skipped, and any others are rejected.
 */
final class LoadIdSelector {
  private static final Pattern GENERATED_ID = Pattern.compile(".+/rows-[0-9a-f]{16}");

  private static final Pattern LEGACY_GENERATED_ID =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /**
   * The accepted records of an import.
   *
   * @param range from the lowest key to the successor of the highest. Its start is empty if there
   *     is no record
   * @param legacyIdentity the checksum and the record count, as release 0.4.0 formats them
   */
  record Input(
      RowSorter rows,
      KeyRange range,
      long rowChecksum,
      String legacyIdentity,
      boolean hasBadRecord) {}

  /** What the files of a load carry. {@code rowChecksum} is 0 unless regions must check a name. */
  record StoredId(long loadId, long creationTimeMicros, long rowChecksum) {}

  private final Input input;
  private final Function<LoadFile, LoadStatus> prober;

  LoadIdSelector(Input input, Function<LoadFile, LoadStatus> prober) {
    this.input = input;
    this.prober = prober;
  }

  String generateLoadId() {
    return Instant.now().truncatedTo(ChronoUnit.MILLIS) + "/" + UUID.randomUUID() + formatSuffix();
  }

  /** Throws if {@code loadId} may have loaded other rows in the input's key range. */
  StoredId selectStoredId(String loadId) throws IOException {
    long creationTimeMicros = parseCreationTimeMicros(loadId);
    if (GENERATED_ID.matcher(loadId).matches()) {
      if (!loadId.endsWith(formatSuffix())) {
        throw createRejection(
            "load %s had other rows, as after a change of the input, of the options or of which records are bad"
                .formatted(loadId));
      }
      return new StoredId(hashIdentity(loadId), creationTimeMicros, /* rowChecksum= */ 0);
    }
    var namedId =
        new StoredId(
            NamedLoadIds.composeId(hashIdentity(loadId), input.rowChecksum),
            creationTimeMicros,
            input.rowChecksum);
    // Every release loads the lowest key first. Above it, the name may have covered other rows.
    ByteString lowestKey = input.range.start();
    var lowestKeyRange =
        new KeyRange(lowestKey, lowestKey.concat(ByteString.copyFrom(new byte[1])));
    if (lowestKey.isEmpty() || probeRange(namedId, lowestKeyRange).isApplied()) {
      return namedId;
    }
    var legacyId =
        new StoredId(
            hashIdentity(input.legacyIdentity + " " + loadId),
            creationTimeMicros,
            /* rowChecksum= */ 0);
    if (probeRange(legacyId, input.range).isApplied()) {
      return legacyId;
    }
    if (mayRepeatLegacyLoad(loadId, legacyId, checkRegions(namedId, input.range))) {
      throw createRejection(
          "a load of release 0.4.0 has covered keys of the input, and may be load %s with other rows or families"
              .formatted(loadId));
    }
    return namedId;
  }

  /** The id of 0.4.0 hashes the rows together with the name, so other rows cannot look it up. */
  private boolean mayRepeatLegacyLoad(
      String loadId, StoredId legacyId, List<LoadedRange> legacyRanges) throws IOException {
    List<LoadedRange> overlaps =
        legacyRanges.stream().filter(range -> KeyRange.of(range).overlaps(input.range)).toList();
    if (overlaps.isEmpty()) {
      return false;
    }
    // A bad record may have the key at which that load started.
    return LEGACY_GENERATED_ID.matcher(loadId).matches()
        || input.hasBadRecord
        || overlaps.stream().anyMatch(range -> range.getLoadId() == legacyId.loadId)
        || hasFirstKeyOfLoad(legacyRanges);
  }

  /** A range also starts at each split key inside its load, so the lower regions count too. */
  private boolean hasFirstKeyOfLoad(List<LoadedRange> legacyRanges) throws IOException {
    var ranges = new ArrayList<>(legacyRanges);
    ranges.addAll(
        checkRegions(
            new StoredId(/* loadId= */ 0, Long.MAX_VALUE, /* rowChecksum= */ 0),
            new KeyRange(ByteString.EMPTY, input.range.start())));
    var firstKeysByLoadId = new HashMap<Long, ByteString>();
    for (LoadedRange range : ranges) {
      firstKeysByLoadId.merge(
          range.getLoadId(), range.getStartKey(), BinaryOperator.minBy(KeyRange.KEY_ORDER));
    }
    var absentKeys = new HashSet<>(firstKeysByLoadId.values());
    int firstKeyCount = absentKeys.size();
    input.rows.scanRows((key, _) -> absentKeys.remove(ByteString.copyFrom(key)));
    return absentKeys.size() < firstKeyCount;
  }

  /** Throws unless each region of {@code range} accepts {@code id}. Returns their legacy ranges. */
  private List<LoadedRange> checkRegions(StoredId id, KeyRange range) {
    var legacyRanges = new ArrayList<LoadedRange>();
    ByteString startKey = range.start();
    do {
      LoadStatus status = probeRange(id, new KeyRange(startKey, range.end()));
      if (!status.isChecked()) {
        throw new IllegalArgumentException(
            "a region server of release 0.4.0 cannot tell whether this --load-id has loaded other rows."
                + " Upgrade the region servers first. Or omit --load-id, which adds all rows and prints an id that resumes the load on any release");
      }
      legacyRanges.addAll(status.legacyRanges());
      startKey = status.resumeKey();
    } while (!startKey.isEmpty());
    return legacyRanges;
  }

  private LoadStatus probeRange(StoredId id, KeyRange range) {
    return prober.apply(
        LoadFile.createEmpty(id.loadId, id.creationTimeMicros, range)
            .withRowChecksum(id.rowChecksum));
  }

  private String formatSuffix() {
    return "/rows-%016x".formatted(input.rowChecksum);
  }

  private static IllegalArgumentException createRejection(String cause) {
    return new IllegalArgumentException(
        cause
            + ". To resume it, repeat it unchanged. To add all rows, which undoes later writes to them, omit --load-id");
  }

  /** Returns the instant before the first slash of {@code loadId}, or 0 if there is none. */
  private static long parseCreationTimeMicros(String loadId) {
    try {
      return Math.max(
          0, TimeUnit.SECONDS.toMicros(Instant.parse(loadId.split("/", 2)[0]).getEpochSecond()));
    } catch (DateTimeParseException failure) {
      return 0;
    }
  }

  private static long hashIdentity(String identity) {
    UUID hash = UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }
}
