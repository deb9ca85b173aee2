package io.regionstore.coordinator;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.Adler32;
import org.apache.jute.BinaryInputArchive;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/**
 * The intact records at the start of a ZooKeeper log file. ZooKeeper's own reader exposes no
 * offset, and skips to the next file at some kinds of damage.
 *
 * <pre>
 * file    = magic:int32 version:int32 databaseId:int64 record* zero*
 * record  = adler32:int64 length:int32 payload 'B'
 * payload = sessionId:int64 requestId:int32 zxid:int64 ...
 * </pre>
 *
 * @param byteCount the offset after the last record, or 0 if there is none
 * @param lastZxid the zxid of the last record, or -1 if there is none
 */
record LogPrefix(Path file, long byteCount, long lastZxid) {
  private static final int FILE_HEADER_BYTES = 16;
  private static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int ZXID_OFFSET = Long.BYTES + Integer.BYTES;
  private static final int MAX_PAYLOAD_BYTES = 2 * BinaryInputArchive.maxBuffer;
  private static final byte END_MARKER = 'B';
  private static final byte[] ZERO_BLOCK = new byte[1 << 16];

  /** Reads up to the first record that is damaged or has a zxid above {@code maxZxid}. */
  static LogPrefix scanFile(Path file, long maxZxid) throws IOException {
    var prefix = new LogPrefix(file, 0, -1);
    try (var input = new BufferedInputStream(Files.newInputStream(file))) {
      ByteBuffer header = ByteBuffer.wrap(input.readNBytes(FILE_HEADER_BYTES));
      if (header.limit() < FILE_HEADER_BYTES || header.getInt() != FileTxnLog.TXNLOG_MAGIC) {
        return prefix;
      }
      for (long offset = FILE_HEADER_BYTES; ; ) {
        ByteBuffer body = readRecordBody(input).orElse(null);
        if (body == null || body.getLong(ZXID_OFFSET) > maxZxid) {
          return prefix;
        }
        offset += RECORD_HEADER_BYTES + body.limit();
        // Closing a stream after a failed write repeats records from its buffer.
        if (body.getLong(ZXID_OFFSET) > prefix.lastZxid) {
          prefix = new LogPrefix(file, offset, body.getLong(ZXID_OFFSET));
        }
      }
    } catch (IOException exception) {
      throw new IncompleteLogException(file, exception);
    }
  }

  /** Returns whether anything but preallocated space follows the records. */
  boolean hasTrailingData() throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(Math.min(Files.size(file), Math.max(byteCount, FILE_HEADER_BYTES)));
      byte[] block;
      do {
        block = input.readNBytes(ZERO_BLOCK.length);
      } while (Arrays.equals(block, ZERO_BLOCK));
      return Arrays.mismatch(block, ZERO_BLOCK) < block.length;
    } catch (IOException exception) {
      throw new IncompleteLogException(file, exception);
    }
  }

  /** Returns the payload and end marker, or nothing if the next record is absent or damaged. */
  private static Optional<ByteBuffer> readRecordBody(InputStream input) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(input.readNBytes(RECORD_HEADER_BYTES));
    int length = header.limit() < RECORD_HEADER_BYTES ? 0 : header.getInt(Long.BYTES);
    if (length < ZXID_OFFSET + Long.BYTES || length > MAX_PAYLOAD_BYTES) {
      return Optional.empty();
    }
    byte[] body = input.readNBytes(length + 1);
    if (body.length <= length || body[length] != END_MARKER) {
      return Optional.empty();
    }
    var checksum = new Adler32();
    checksum.update(body, 0, length);
    return Optional.of(ByteBuffer.wrap(body)).filter(_ -> checksum.getValue() == header.getLong(0));
  }
}
