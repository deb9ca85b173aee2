package io.regionstore.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupManifest;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a {@link ManifestWriter} has written, with one batch of region records in memory at a
 * time. Calls block.
 */
final class ManifestReader implements Closeable {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final String description;
  private final InputStream input;
  private final Payload payload;
  private final CodedInputStream fields;
  private final BackupManifest.Builder content = BackupManifest.newBuilder();
  private final UnknownFieldSet.Builder otherFields = UnknownFieldSet.newBuilder();
  private final int maxFileCount;
  private @Nullable ByteBuffer header;

  ManifestReader(BackupStorage storage, BackupStorage.StoredObject manifest, int maxFileCount)
      throws IOException {
    this.maxFileCount = maxFileCount;
    description = "manifest '" + storage.describeObject(manifest.key()) + "'";
    input = storage.openObject(manifest.key());
    payload = new Payload(input, manifest.sizeBytes() - Integer.BYTES);
    fields = CodedInputStream.newInstance(payload);
  }

  /** Returns the next region records. It verifies the checksum before it returns an empty list. */
  List<RegionRecord> readRegionBatch() throws IOException {
    if (header == null) {
      header = ByteBuffer.wrap(payload.readNBytes(ManifestWriter.HEADER_BYTES));
      checkHeader(header);
    }
    try {
      List<RegionRecord> regions = parseFields();
      if (regions.isEmpty()) {
        verifyChecksum();
        content.mergeFrom(otherFields.build().toByteString());
      }
      return regions;
    } catch (InvalidProtocolBufferException malformed) {
      throw createCorruptionError();
    }
  }

  /** Returns the manifest without its regions, after the empty batch. */
  BackupManifest getContent() {
    return content.build();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private List<RegionRecord> parseFields() throws IOException {
    var regions = new ArrayList<RegionRecord>();
    long batchBytes = 0;
    while (regions.size() < BackupMethods.MAX_BATCH_REGION_COUNT
        && batchBytes < MAX_BATCH_BYTES
        && !fields.isAtEnd()) {
      fields.resetSizeCounter();
      int tag = fields.readTag();
      switch (WireFormat.getTagFieldNumber(tag)) {
        case BackupManifest.REGIONS_FIELD_NUMBER -> {
          ByteString record = fields.readBytes();
          batchBytes += record.size();
          regions.add(RegionRecord.parseFrom(record));
        }
        case BackupManifest.FILES_FIELD_NUMBER -> addFile(BackupFile.parseFrom(fields.readBytes()));
        default -> otherFields.mergeFieldFrom(tag, fields);
      }
    }
    return regions;
  }

  private void addFile(BackupFile file) {
    if (content.addFiles(file).getFilesCount() > maxFileCount) {
      throw BackupFailures.createFileCountError(description, maxFileCount);
    }
  }

  private void checkHeader(ByteBuffer bytes) throws IOException {
    if (bytes.remaining() < ManifestWriter.HEADER_BYTES
        || bytes.getLong() != ManifestWriter.MAGIC) {
      throw createCorruptionError();
    }
    int version = bytes.getInt();
    if (version < ManifestWriter.UNCHECKED_FORMAT_VERSION
        || version > ManifestWriter.FORMAT_VERSION) {
      payload.transferTo(OutputStream.nullOutputStream());
      verifyChecksum();
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has format version %d, and this program reads up to version %d"
              .formatted(description, version, ManifestWriter.FORMAT_VERSION));
    }
  }

  private void verifyChecksum() throws IOException {
    ByteBuffer trailer = ByteBuffer.wrap(input.readNBytes(Integer.BYTES));
    if (trailer.remaining() < Integer.BYTES
        || trailer.getInt() != (int) payload.getChecksum().getValue()) {
      throw createCorruptionError();
    }
  }

  private StoreException createCorruptionError() {
    return new StoreException(
        ErrorCode.CORRUPTED, description + " is corrupt: its checksum does not match");
  }

  /** The bytes before the checksum. */
  private static final class Payload extends CheckedInputStream {
    private long remainingBytes;

    Payload(InputStream input, long sizeBytes) {
      super(input, new CRC32C());
      remainingBytes = sizeBytes;
    }

    @Override
    public int read() throws IOException {
      return remainingBytes-- > 0 ? super.read() : -1;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int count =
          remainingBytes > 0
              ? super.read(buffer, offset, (int) Math.min(length, remainingBytes))
              : -1;
      remainingBytes -= Math.max(0, count);
      return count;
    }
  }
}
