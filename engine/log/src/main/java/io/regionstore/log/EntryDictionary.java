package io.regionstore.log;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that a segment stores in fragments, so that a later large entry needs only a small delta.
 *
 * <pre>
 * fragment = dictionaryBytes:int32 offset:int32 byte*
 * delta    = entryBytes:int32 (offset:int32 length:int32 byte[length])*
 * </pre>
 *
 * The entry equals the dictionary, aligned at their ends, except in the ranges of the delta. A
 * fragment with offset 0 replaces the segment's dictionary. See journal/decisions/large-puts.md.
 */
final class EntryDictionary {
  private static final int BLOCK_BYTES = 4 << 10;
  private static final int RANGE_HEADER_BYTES = 2 * Integer.BYTES;

  private final byte[] bytes;
  private final int length;

  /** Uses the first {@code length} of {@code bytes}, without a copy. */
  EntryDictionary(byte[] bytes, int length) {
    this.bytes = bytes;
    this.length = length;
  }

  int getLength() {
    return length;
  }

  ByteBuffer[] encodeFragment(int startOffset, int endOffset) {
    return new ByteBuffer[] {
      ByteBuffer.allocate(2 * Integer.BYTES).putInt(length).putInt(startOffset).flip(),
      ByteBuffer.wrap(bytes, startOffset, endOffset - startOffset)
    };
  }

  /** Returns the delta of an entry, or null if it would have over half of the entry's size. */
  @Nullable ByteBuffer encodeDelta(byte[] entry, int entryOffset, int entryLength) {
    ByteBuffer delta = ByteBuffer.allocate(2 * BLOCK_BYTES).putInt(entryLength);
    int shift = length - entryLength;
    for (int start = 0; start < entryLength; start += BLOCK_BYTES) {
      int end = Math.min(entryLength, start + BLOCK_BYTES);
      if (start + shift >= 0
          && Arrays.equals(
              entry, entryOffset + start, entryOffset + end, bytes, start + shift, end + shift)) {
        continue;
      }
      if (delta.remaining() < RANGE_HEADER_BYTES + BLOCK_BYTES) {
        delta = ByteBuffer.allocate(2 * delta.capacity()).put(delta.flip());
      }
      delta.putInt(start).putInt(end - start).put(entry, entryOffset + start, end - start);
      if (delta.position() > entryLength / 2) {
        return null;
      }
    }
    return delta.flip();
  }

  /** Returns the entry of {@code delta}, or throws {@code CORRUPTED}. */
  byte[] decodeDelta(ByteBuffer delta) {
    try {
      byte[] entry = allocateArray(delta.getInt());
      int commonLength = Math.min(length, entry.length);
      System.arraycopy(
          bytes, length - commonLength, entry, entry.length - commonLength, commonLength);
      while (delta.hasRemaining()) {
        int offset = delta.getInt();
        delta.get(entry, offset, delta.getInt());
      }
      return entry;
    } catch (BufferUnderflowException | IndexOutOfBoundsException exception) {
      throw new StoreException(ErrorCode.CORRUPTED, "a log has a malformed delta", exception);
    }
  }

  private static byte[] allocateArray(int length) {
    return new byte[Objects.checkIndex(length, BatchHeader.MAX_PAYLOAD_BYTES)];
  }

  /** Collects the fragments of one segment. Not thread-safe. */
  static final class Assembler {
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    /** Ignores the fragments of a dictionary that began in an earlier segment. */
    void addFragment(ByteBuffer fragment) {
      try {
        int dictionaryBytes = fragment.getInt();
        int offset = fragment.getInt();
        if (offset == 0) {
          buffer = ByteBuffer.wrap(allocateArray(dictionaryBytes));
        }
        if (offset == buffer.position()) {
          buffer.put(fragment);
        }
      } catch (BufferUnderflowException
          | BufferOverflowException
          | IndexOutOfBoundsException exception) {
        throw new StoreException(ErrorCode.CORRUPTED, "a log has a malformed fragment", exception);
      }
    }

    /** Returns the dictionary, which serves one delta, or throws {@code CORRUPTED}. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.wrap.
    EntryDictionary takeDictionary() {
      if (buffer.position() == 0 || buffer.hasRemaining()) {
        throw new StoreException(
            ErrorCode.CORRUPTED,
            "a log has a delta after %d of its dictionary's %d bytes"
                .formatted(buffer.position(), buffer.capacity()));
      }
      var dictionary = new EntryDictionary(buffer.array(), buffer.capacity());
      buffer = ByteBuffer.allocate(0);
      return dictionary;
    }
  }
}
