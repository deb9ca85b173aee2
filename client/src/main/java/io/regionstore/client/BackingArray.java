package io.regionstore.client;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Obtains the array of a parsed {@link ByteString}, which saves a copy of every returned row. */
final class BackingArray extends ByteOutput {
  private final int expectedLength;
  private byte @Nullable [] array;

  private BackingArray(int expectedLength) {
    this.expectedLength = expectedLength;
  }

  /** Returns the content, as a copy unless it is one whole array. Do not modify the result. */
  static byte[] getOrCopy(ByteString bytes) {
    var output = new BackingArray(bytes.size());
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.array != null ? output.array : bytes.toByteArray();
  }

  /** Only the arrays that are passed to this method are immutable. */
  @Override
  public void writeLazy(byte[] value, int offset, int length) {
    if (length == expectedLength && length == value.length) {
      array = value;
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
