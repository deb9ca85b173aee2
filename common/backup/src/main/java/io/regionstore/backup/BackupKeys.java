package io.regionstore.backup;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FileChunks;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys in a {@link BackupStorage}. All numbers but a manifest's are hexadecimal.
 *
 * <pre>
 * manifest-NUMBER                               see {@link ManifestWriter}
 * files/CLUSTER_ID/FILE_ID-OFFSET-TAG.store     a copy of one store file
 * files/.../NAME.store.CRC32C-ETAG_HASH.sum     empty: the checksum record of that copy
 * lock
 * reader-JOB_ID                                 the lock of a restore or a verification
 * deletion-RANDOM_ID                            empty: deletions of a pruning may be in transit
 * </pre>
 *
 * <p>The TAG is the copy's CRC32C, in 8 digits, if the storage can rename. Otherwise it is a random
 * id of 16 digits, and a checksum record states the CRC32C and the entity tag that the copy had
 * when it was written or last read. No id is used twice, so a delayed deletion cannot remove a
 * later copy. Readers accept both forms in every storage.
 */
final class BackupKeys {
  static final String MANIFEST_PREFIX = "manifest-";
  static final String FILE_PREFIX = "files/";
  static final String READER_PREFIX = "reader-";
  static final String DELETION_MARKER_PREFIX = "deletion-";

  private static final Pattern MANIFEST_KEY = Pattern.compile("manifest-([0-9]{6,9})");
  private static final Pattern FILE_KEY =
      Pattern.compile(
          "(?<copy>files/(?<cluster>[0-9a-f]{16})/(?<file>[0-9a-f]{16})-(?<offset>[0-9a-f]{1,16})"
              + "-(?:(?<nameChecksum>[0-9a-f]{8})|[0-9a-f]{16})\\.store)"
              + "(?:\\.(?<recordChecksum>[0-9a-f]{8})-[0-9a-f]{8}\\.sum)?");
  private static final HexFormat HEX = HexFormat.of();

  /** The content of the key of a copy or of its checksum record. */
  record ParsedKey(
      StoreFileId fileId, String copyKey, boolean isChecksumRecord, OptionalInt checksum) {}

  private BackupKeys() {}

  static String formatManifestKey(int number) {
    return String.format(Locale.ROOT, "manifest-%06d", number);
  }

  static OptionalInt parseManifestNumber(String key) {
    Matcher matcher = MANIFEST_KEY.matcher(key);
    return matcher.matches()
        ? OptionalInt.of(Integer.parseInt(matcher.group(1)))
        : OptionalInt.empty();
  }

  static String formatReaderKey(long jobId) {
    return READER_PREFIX + HEX.toHexDigits(jobId);
  }

  static boolean isReaderKey(String key) {
    return key.matches(READER_PREFIX + "[0-9a-f]{16}");
  }

  static String formatDeletionMarkerKey(long markerId) {
    return DELETION_MARKER_PREFIX + HEX.toHexDigits(markerId);
  }

  static boolean isDeletionMarkerKey(String key) {
    return key.matches(DELETION_MARKER_PREFIX + "[0-9a-f]{16}");
  }

  static String formatClusterPrefix(long clusterId) {
    return FILE_PREFIX + HEX.toHexDigits(clusterId) + "/";
  }

  static String formatKeyWithChecksum(StoreFileId id, int checksum) {
    return formatCopyKey(id, HEX.toHexDigits(checksum));
  }

  static String formatKeyWithCopyId(StoreFileId id, long copyId) {
    return formatCopyKey(id, HEX.toHexDigits(copyId));
  }

  static String formatChecksumRecordKey(String copyKey, int checksum, String entityTag) {
    int tagHash = FileChunks.computeChecksum(ByteString.copyFromUtf8(entityTag));
    return copyKey + "." + HEX.toHexDigits(checksum) + "-" + HEX.toHexDigits(tagHash) + ".sum";
  }

  /** Returns nothing for a key that is neither of a copy nor of a checksum record. */
  static Optional<ParsedKey> parseFileKey(String key) {
    Matcher matcher = FILE_KEY.matcher(key);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    boolean isChecksumRecord = matcher.group("recordChecksum") != null;
    String checksum = matcher.group(isChecksumRecord ? "recordChecksum" : "nameChecksum");
    return Optional.of(
        new ParsedKey(
            new StoreFileId(
                HexFormat.fromHexDigitsToLong(matcher.group("cluster")),
                HexFormat.fromHexDigitsToLong(matcher.group("file")),
                HexFormat.fromHexDigitsToLong(matcher.group("offset"))),
            matcher.group("copy"),
            isChecksumRecord,
            checksum == null
                ? OptionalInt.empty()
                : OptionalInt.of(HexFormat.fromHexDigits(checksum))));
  }

  private static String formatCopyKey(StoreFileId id, String tag) {
    return "%s%016x-%x-%s.store"
        .formatted(formatClusterPrefix(id.clusterId()), id.fileId(), id.startOffset(), tag);
  }
}
