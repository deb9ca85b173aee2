package io.regionstore.master.status;

import com.google.protobuf.ByteString;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.RegionList;
import io.regionstore.protocol.RegionPageToken;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.TableRequest;
import io.regionstore.rpc.RpcMethod;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Lists one snapshot of a table's regions, in pages. The event loop captures two references per
 * server, and copies each page's bytes. A background thread visits the regions and serializes them.
 */
public final class RegionLister {
  /** {@link AdminMethods#LIST_REGIONS}, with its response already serialized. */
  public static final RpcMethod<TableRequest, ByteString> LIST_REGIONS =
      AdminMethods.LIST_REGIONS.withEncodedResponse();

  /** A page takes no further region above this size. */
  private static final int MAX_PAGE_BYTES = 512 << 10;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_OPEN_LISTING_COUNT = 1_024;

  private record Listing(
      String tableName,
      NavigableMap<ByteString, RegionRecord> regionsByStartKey,
      ServerReports reports) {}

  private record OpenListing(Listing listing, long lastPageNanos) {}

  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataRegion metadataRegion;
  private final ServerMonitor monitor;

  /** The listings that have further pages, least recently used first. */
  private final SequencedMap<Long, OpenListing> openListingsById = new LinkedHashMap<>();

  private long lastListingId;

  public RegionLister(MetadataStore store, MetadataRegion metadataRegion, ServerMonitor monitor) {
    this.store = store;
    this.metadataRegion = metadataRegion;
    this.monitor = monitor;
    term = store.getTerm();
    lastListingId = term.getNumber() << 40;
    term.runPeriodically(
        IDLE_TIMEOUT,
        () ->
            openListingsById
                .values()
                .removeIf(it -> term.getNowNanos() - it.lastPageNanos > IDLE_TIMEOUT.toNanos()));
  }

  /** Returns a serialized {@link RegionList}. */
  public CompletableFuture<ByteString> listRegions(TableRequest request) {
    String tableName = request.getTableName();
    if (tableName.equals(MetadataRegion.SCHEMA.getName())) {
      return store.read(
          () ->
              RegionList.newBuilder()
                  .addRegions(
                      ServerReports.summarizeRecord(metadataRegion.getRecord())
                          .setServerName(term.getContext().name())
                          .setState(RegionState.ONLINE))
                  .build()
                  .toByteString());
    }
    OpenListing open = openListingsById.get(request.getPageToken().getListingId());
    // The caller's right was checked for the name in the request.
    if (open != null && open.listing.tableName.equals(tableName)) {
      return readPage(open.listing, request.getPageToken(), MAX_PAGE_BYTES);
    }
    RegionPageToken firstPage = RegionPageToken.newBuilder().setListingId(++lastListingId).build();
    return monitor
        .refreshReports()
        .thenCompose(_ -> store.read(() -> captureListing(tableName)))
        .thenCompose(
            listing ->
                readPage(
                    listing,
                    firstPage,
                    request.hasPageToken() ? MAX_PAGE_BYTES : Integer.MAX_VALUE));
  }

  private Listing captureListing(String tableName) {
    MetadataState state = store.getState();
    return new Listing(
        tableName,
        state.getRegionsByStartKey(state.getTable(tableName).getSchema().getTableId()),
        ServerReports.capture(state, monitor));
  }

  private CompletableFuture<ByteString> readPage(
      Listing listing, RegionPageToken token, int maxBytes) {
    record EncodedPage(ByteString bytes, boolean isLast) {}
    return term.computeInBackground(
            () -> {
              RegionList page = buildPage(listing, token, maxBytes);
              return new EncodedPage(page.toByteString(), !page.hasNextPageToken());
            })
        .thenApply(
            page -> {
              openListingsById.remove(token.getListingId());
              if (!page.isLast) {
                retainListing(token.getListingId(), listing);
              }
              return page.bytes;
            });
  }

  private void retainListing(long listingId, Listing listing) {
    openListingsById.put(listingId, new OpenListing(listing, term.getNowNanos()));
    if (openListingsById.size() > MAX_OPEN_LISTING_COUNT) {
      openListingsById.pollFirstEntry();
    }
  }

  private static RegionList buildPage(Listing listing, RegionPageToken token, int maxBytes) {
    RegionList.Builder page = RegionList.newBuilder();
    long pageBytes = 0;
    for (RegionRecord record : listing.regionsByStartKey.tailMap(token.getStartKey()).values()) {
      if (pageBytes >= maxBytes) {
        return page.setNextPageToken(token.toBuilder().setStartKey(record.getStartKey())).build();
      }
      RegionSummary summary = listing.reports.summarizeRegion(record);
      page.addRegions(summary);
      pageBytes += summary.getSerializedSize();
    }
    return page.build();
  }
}
