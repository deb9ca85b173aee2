package io.regionstore.client.internal.routing;

/**
 * The {@link LocationCache} of the present table of one name. All callers of a gateway share it, so
 * that its memory does not grow with their number. A caller gets it only after a server has
 * authorized its lookup.
 */
public final class SharedLocationCache {
  private LocationCache cache = new LocationCache();
  private long cachedTableId;

  LocationCache getCache(long tableId) {
    if (tableId != cachedTableId) {
      cachedTableId = tableId;
      discardCache();
    }
    return cache;
  }

  void discardCache() {
    cache = new LocationCache();
  }
}
