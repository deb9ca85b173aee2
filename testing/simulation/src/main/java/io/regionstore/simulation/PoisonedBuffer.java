package io.regionstore.simulation;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.regionstore.runtime.BufferPoisoning;

/** A buffer that is poisoned when the real transport would reuse its memory. */
final class PoisonedBuffer extends UnpooledHeapByteBuf {
  PoisonedBuffer(int initialCapacity) {
    super(UnpooledByteBufAllocator.DEFAULT, initialCapacity, Integer.MAX_VALUE);
  }

  PoisonedBuffer(byte[] content) {
    super(UnpooledByteBufAllocator.DEFAULT, content, content.length);
  }

  @Override
  protected void freeArray(byte[] array) {
    BufferPoisoning.poisonArray(array);
  }
}
