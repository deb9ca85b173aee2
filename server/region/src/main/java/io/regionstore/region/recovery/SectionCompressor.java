package io.regionstore.region.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.ShipRowsRequest;
import io.regionstore.protocol.ShippedSection;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.compression.AdaptiveCompressor.Payload;
import io.regionstore.runtime.compression.Codec;
import io.regionstore.runtime.compression.Compressor;
import io.regionstore.runtime.compression.RecordCompressor;
import java.util.zip.DataFormatException;

/**
 * Compresses the rows that one stream ships. It uses only {@link Codec#TEMPLATE}, since any other
 * codec would take more CPU time than the transfer that it saves. Not thread-safe.
 */
final class SectionCompressor {
  /** Fewer bytes are sent in less time than two thread switches take. */
  static final int MIN_SECTION_BYTES = 32 << 10;

  private final Compressor compressor = RecordCompressor.createTemplateOnly();
  private byte[] buffer = {};

  static int getStoredLength(ShippedSection section) {
    return section.hasCompressedLength() ? section.getCompressedLength() : section.getLength();
  }

  /** Returns the row entries of {@code section}, or throws {@code CORRUPTED}. */
  static byte[] decompressSection(ShippedSection section, ByteString storedBytes) {
    byte[] payload = storedBytes.toByteArray();
    if (!section.hasCompressedLength()) {
      return payload;
    }
    byte[] rowEntries = new byte[section.getLength()];
    try {
      Codec.TEMPLATE.decompress(payload, 0, payload.length, rowEntries, rowEntries.length);
    } catch (DataFormatException exception) {
      throw new StoreException(ErrorCode.CORRUPTED, "a shipped section " + exception.getMessage());
    }
    return rowEntries;
  }

  /**
   * Returns {@code request} with its large sections compressed. It is valid until the next call.
   *
   * @param rowEntries starts with the row entries of {@code request}
   */
  ShipRowsRequest compressRequest(ShipRowsRequest request, byte[] rowEntries) {
    int maxLength =
        request.getSectionsList().stream()
            .mapToInt(section -> Codec.getMaxPayloadLength(section.getLength()))
            .sum();
    if (buffer.length < maxLength) {
      buffer = new byte[maxLength + maxLength / 4];
    }
    ShipRowsRequest.Builder compressed = request.toBuilder();
    int sourceOffset = 0;
    int targetOffset = 0;
    for (ShippedSection.Builder section : compressed.getSectionsBuilderList()) {
      int length = section.getLength();
      if (length < MIN_SECTION_BYTES) {
        System.arraycopy(rowEntries, sourceOffset, buffer, targetOffset, length);
        targetOffset += length;
      } else {
        Payload payload =
            compressor.compress(rowEntries, sourceOffset, length, buffer, targetOffset);
        if (payload.codec() == Codec.TEMPLATE) {
          section.setCompressedLength(payload.length());
        }
        targetOffset += payload.length();
      }
      sourceOffset += length;
    }
    return compressed
        .setRowEntries(UnsafeByteOperations.unsafeWrap(buffer, 0, targetOffset))
        .build();
  }
}
