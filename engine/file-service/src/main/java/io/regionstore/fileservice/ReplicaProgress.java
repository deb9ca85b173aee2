package io.regionstore.fileservice;

import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Codec;

/**
 * The response to a forwarded append: the lengths that the forwarding replica and its peers have
 * acknowledged. The peers are in the order of the create request.
 */
public record ReplicaProgress(long ownLength, long firstPeerLength, long secondPeerLength) {
  /** The fields in order, big-endian. */
  static final Codec<ReplicaProgress> CODEC =
      new Codec<>() {
        @Override
        public void encode(ReplicaProgress progress, ByteBuf output) {
          output
              .writeLong(progress.ownLength())
              .writeLong(progress.firstPeerLength())
              .writeLong(progress.secondPeerLength());
        }

        @Override
        public ReplicaProgress decode(ByteBuf input) {
          return new ReplicaProgress(input.readLong(), input.readLong(), input.readLong());
        }
      };
}
