package io.regionstore.client.internal.core;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Obtains the array of a parsed {@link ByteString}, which saves a copy of every returned row. */
public final class BackingArray extends ByteOutput {
  /** A row keeps no response reachable that is more than this many times its field of it. */
  private static final int MAX_RETENTION_FACTOR = 8;

  private final int expectedLength;
  private @Nullable ByteBuffer view;

  private BackingArray(int expectedLength) {
    this.expectedLength = expectedLength;
  }

  /**
   * Returns the content in a heap buffer with array offset 0, which must not be modified. It is a
   * copy unless it is a large part of one array.
   */
  public static ByteBuffer getOrCopy(ByteString bytes) {
    var output = new BackingArray(bytes.size());
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.view != null ? output.view : ByteBuffer.wrap(bytes.toByteArray());
  }

  /** Only the arrays that are passed to this method are immutable. */
  @Override
  public void writeLazy(byte[] value, int offset, int length) {
    if (length == expectedLength && length >= value.length / MAX_RETENTION_FACTOR) {
      view = ByteBuffer.wrap(value, offset, length);
    }
  }

  @Override
  public void writeLazy(ByteBuffer value) {}

  @Override
  public void write(byte value) {}

  @Override
  public void write(byte[] value, int offset, int length) {}

  @Override
  public void write(ByteBuffer value) {}
}
