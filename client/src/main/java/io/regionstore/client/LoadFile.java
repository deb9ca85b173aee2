package io.regionstore.client;

import io.regionstore.protocol.LoadFileContent;
import io.regionstore.runtime.StoreException;

/**
 * Sorted rows that {@link AsyncTable#load} adds to a table. A {@link LoadFileBuilder} creates it,
 * without a cluster. Immutable.
 */
public final class LoadFile {
  private final LoadFileContent content;

  LoadFile(LoadFileContent content) {
    this.content = content;
  }

  /**
   * Reads the result of {@link #toByteArray}.
   *
   * @throws InvalidRequestException if {@code bytes} are corrupt, truncated, or no load file
   */
  public static LoadFile parse(byte[] bytes) {
    try {
      return new LoadFile(LoadFileContent.parse(bytes.clone()));
    } catch (StoreException failure) {
      throw new InvalidRequestException(String.valueOf(failure.getMessage()));
    }
  }

  public byte[] toByteArray() {
    return content.getBytes().clone();
  }

  @InternalApi
  public LoadFileContent getContent() {
    return content;
  }
}
