package io.regionstore.client.internal.scan;

import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.RequestGrouper;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.client.internal.scan.ScanCursor.PageRead;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.rpc.Address;
import java.util.List;

/** Requests one page of each of several scans that have the same selection. */
final class ScanSender implements RequestGrouper.RequestSender<PageRead> {
  private final TableRouter router;
  private final int maxPageBytes;

  /** A {@code maxPageBytes} of 0 leaves the size of a page to the server. */
  ScanSender(TableRouter router, int maxPageBytes) {
    this.router = router;
    this.maxPageBytes = maxPageBytes;
  }

  @Override
  public void sendRequest(Schema schema, Address server, List<PageRead> reads, int sizeBytes) {
    CellSelection selection = schema.encodeSelection(reads.get(0).getSelection());
    router.calls.sendCall(
        server,
        DataMethods.MULTI_SCAN,
        reads,
        sizeBytes,
        liveReads -> encodeRequest(schema, selection, liveReads),
        (call, response) -> handleResponse(schema, call, response));
  }

  /** As {@link #sendRequest}, but a read that has remained alone takes the cheaper method. */
  void sendCoalescedReads(Schema schema, Address server, List<PageRead> reads, int sizeBytes) {
    if (reads.size() == 1) {
      sendRead(schema, server, reads.get(0));
    } else {
      sendRequest(schema, server, reads, sizeBytes);
    }
  }

  void sendRead(Schema schema, Address server, PageRead read) {
    ScanRequest request =
        read.encodeRange()
            .setTableId(schema.getTableId())
            .setSchemaVersion(schema.getVersion())
            .setSelection(schema.encodeSelection(read.getSelection()))
            .setMaxPageBytes(maxPageBytes)
            .build();
    router.calls.sendCall(
        server,
        DataMethods.SCAN,
        List.of(read),
        request.getSerializedSize(),
        unused -> request,
        (call, response) -> {
          if (response.hasRejection()) {
            router.retryPolicy.handleRejection(call, response.getRejection());
          } else if (call.holds(read)) {
            read.acceptPage(schema, response);
          }
        });
  }

  private MultiScanRequest encodeRequest(
      Schema schema, CellSelection selection, List<PageRead> reads) {
    MultiScanRequest.Builder request =
        MultiScanRequest.newBuilder()
            .setTableId(schema.getTableId())
            .setSchemaVersion(schema.getVersion())
            .setSelection(selection);
    reads.forEach(read -> request.addScans(read.encodeRange().setMaxPageBytes(maxPageBytes)));
    return request.build();
  }

  private void handleResponse(Schema schema, Call<PageRead> call, MultiScanResponse response) {
    response
        .getRejectionsList()
        .forEach(rejection -> router.retryPolicy.handleRejection(call, rejection));
    // The reads that a full response omits go first, so that long scans cannot starve them.
    for (PageRead read :
        call.operations.subList(response.getPagesCount(), call.operations.size())) {
      if (call.tryRelease(read)) {
        router.route(read);
      }
    }
    for (int index = 0; index < response.getPagesCount(); index++) {
      PageRead read = call.operations.get(index);
      if (call.tryRelease(read)) {
        read.acceptPage(schema, response.getPages(index));
      }
    }
  }
}
