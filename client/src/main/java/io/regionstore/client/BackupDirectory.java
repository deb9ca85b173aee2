package io.regionstore.client;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupManifest;
import io.regionstore.protocol.FileChunks;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The layout of a backup directory, and its manifests. Calls block.
 *
 * <pre>
 * manifest-NUMBER                                magic:8 version:4 BackupManifest crc32c:4
 * files/CLUSTER_ID/FILE_ID-OFFSET-CRC32C.store   one store file
 * lock                                           empty
 * </pre>
 */
record BackupDirectory(Path root) {
  /** "RGBACKUP" in ASCII. */
  private static final long MAGIC = 0x52474241434b5550L;

  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final Pattern MANIFEST_NAME = Pattern.compile("manifest-([0-9]{6,9})");
  private static final Pattern STORE_FILE_NAME =
      Pattern.compile("([0-9a-f]{16})-([0-9a-f]{1,16})-([0-9a-f]{8})\\.store");

  Path getFileDirectory(long clusterId) {
    return root.resolve("files").resolve("%016x".formatted(clusterId));
  }

  Path getFilePath(long clusterId, BackupFile file) {
    return getFileDirectory(clusterId)
        .resolve(
            "%016x-%x-%08x.store"
                .formatted(file.getFileId(), file.getStartOffset(), file.getChecksum()));
  }

  /** Describes a store file by its name and size. Returns nothing for any other name. */
  static Optional<BackupFile> describeFile(Path path) throws IOException {
    Matcher name = STORE_FILE_NAME.matcher(path.getFileName().toString());
    if (!name.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        BackupFile.newBuilder()
            .setFileId(Long.parseUnsignedLong(name.group(1), 16))
            .setStartOffset(Long.parseUnsignedLong(name.group(2), 16))
            .setChecksum(Integer.parseUnsignedInt(name.group(3), 16))
            .setSizeBytes(Files.size(path))
            .build());
  }

  Path getManifestPath(int number) {
    return root.resolve(String.format(Locale.ROOT, "manifest-%06d", number));
  }

  NavigableSet<Integer> listNumbers() throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      return paths
          .map(path -> MANIFEST_NAME.matcher(path.getFileName().toString()))
          .filter(Matcher::matches)
          .map(name -> Integer.valueOf(name.group(1)))
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }

  /** Returns {@code number}, or else all numbers. Throws {@code NOT_FOUND} in place of none. */
  NavigableSet<Integer> selectNumbers(OptionalInt number) throws IOException {
    NavigableSet<Integer> numbers = Files.exists(root) ? listNumbers() : new TreeSet<>();
    number.ifPresent(value -> numbers.retainAll(Set.of(value)));
    if (numbers.isEmpty()) {
      throw new StoreException(
          ErrorCode.NOT_FOUND,
          number.isPresent()
              ? "directory '%s' has no backup number %d".formatted(root, number.getAsInt())
              : "directory '%s' has no manifest, so it holds no complete backup".formatted(root));
    }
    return numbers;
  }

  void writeManifest(int number, BackupManifest manifest) throws IOException {
    ByteBuffer buffer =
        ByteBuffer.allocate(HEADER_BYTES + manifest.getSerializedSize() + Integer.BYTES);
    buffer.putLong(MAGIC).putInt(FORMAT_VERSION).put(manifest.toByteArray());
    buffer.putInt(computeChecksum(buffer.array(), buffer.position()));
    DurableFiles.replaceFile(getManifestPath(number), buffer.array());
  }

  BackupManifest readManifest(int number) throws IOException {
    Path path = getManifestPath(number);
    byte[] content = Files.readAllBytes(path);
    ByteBuffer buffer = ByteBuffer.wrap(content);
    int checksumOffset = content.length - Integer.BYTES;
    if (checksumOffset < HEADER_BYTES
        || buffer.getLong() != MAGIC
        || buffer.getInt(checksumOffset) != computeChecksum(content, checksumOffset)) {
      throw new StoreException(
          ErrorCode.CORRUPTED, "manifest '" + path + "' is corrupt: its checksum does not match");
    }
    int version = buffer.getInt();
    checkArgument(
        version == FORMAT_VERSION,
        "manifest '%s' has format version %d, and this program reads version %d"
            .formatted(path, version, FORMAT_VERSION));
    return BackupManifest.parseFrom(buffer.limit(checksumOffset));
  }

  private static int computeChecksum(byte[] content, int length) {
    return FileChunks.computeChecksum(UnsafeByteOperations.unsafeWrap(content, 0, length));
  }
}
