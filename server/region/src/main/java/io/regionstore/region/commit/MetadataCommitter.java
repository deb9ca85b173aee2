package io.regionstore.region.commit;

import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.CommitResponse;
import java.util.concurrent.CompletableFuture;

/** The arbiter of a host's region records. A failed call is repeated while it is transient. */
public interface MetadataCommitter {
  /** Makes one attempt at {@code request}. */
  CompletableFuture<CommitResponse> commit(CommitRequest request);

  /** Succeeds if a commit would get a response now. */
  CompletableFuture<Void> probe();

  /** As {@link #probe}, and fails if full disks could delay a commit. */
  default CompletableFuture<Void> probeForTransition() {
    return probe();
  }
}
