package io.regionstore.fileservice.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The content of a file or of one shard, and the views that map between the two. */
public interface RangeSource {
  /** Returns exactly {@code length} bytes, which is positive. */
  CompletableFuture<byte[]> readRange(long offset, int length);

  /** Returns the file whose data shards are {@code shards}. */
  static RangeSource joinShards(long shardLength, IntFunction<RangeSource> shards) {
    return (offset, length) -> {
      var reads = new ArrayList<CompletableFuture<byte[]>>();
      for (long position = offset; position < offset + length; ) {
        long shardOffset = position % shardLength;
        int count = (int) Math.min(offset + length - position, shardLength - shardOffset);
        reads.add(shards.apply((int) (position / shardLength)).readRange(shardOffset, count));
        position += count;
      }
      return reads.size() == 1
          ? reads.getFirst()
          : Futures.collectAll(reads)
              .thenApply(
                  ranges -> {
                    ByteBuffer content = ByteBuffer.allocate(length);
                    ranges.forEach(content::put);
                    return content.array();
                  });
    };
  }

  /** Returns the bytes from {@code startOffset} of this file, followed by zeros. */
  default RangeSource sliceFrom(long startOffset, long fileLength) {
    return (offset, length) -> {
      int storedLength = Math.clamp(fileLength - startOffset - offset, 0, length);
      return storedLength == 0
          ? completedFuture(new byte[length])
          : readRange(startOffset + offset, storedLength)
              .thenApply(bytes -> storedLength == length ? bytes : Arrays.copyOf(bytes, length));
    };
  }
}
