package io.regionstore.region.transition;

import io.regionstore.region.core.HostContext;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/** Allocates the ids of the regions that one host's splits and merges create. */
public final class RegionIdAllocator {
  private final HostContext host;
  private long allocatedCount;

  public RegionIdAllocator(HostContext host) {
    this.host = host;
  }

  long allocateId() {
    if (++allocatedCount > RegionIds.MAX_COUNTER) {
      host.log().abort();
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "this incarnation has used up its region ids");
    }
    return RegionIds.createId(host.getServerId(), allocatedCount);
  }
}
