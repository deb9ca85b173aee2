package io.regionstore.master;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.master.store.RelayedWatchRequest;
import io.regionstore.master.store.RelayedWatchResponse;
import io.regionstore.master.store.WatchRequest;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Carries a standby's probes and the leader's responses through two records of the coordinators,
 * which every master that can hold a term reaches. Nothing is written while direct calls work.
 */
final class WatchRelay {
  /** How often the leader looks for a request. */
  static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private static final String REQUEST_PATH = "/master-watch-request";
  private static final String RESPONSE_PATH = "/master-watch-response";
  private static final int ABSENT_VERSION = -1;

  private WatchRelay() {}

  private static int getVersion(Optional<VersionedRecord> record) {
    return record.map(VersionedRecord::version).orElse(ABSENT_VERSION);
  }

  /** Returns false if another process has written the record since {@code previous} was read. */
  private static CompletableFuture<Boolean> replaceRecord(
      CoordinationStore store, String path, Optional<VersionedRecord> previous, byte[] value) {
    return previous.isEmpty()
        ? store.create(path, value)
        : store.compareAndSet(path, previous.get().version(), value);
  }

  /** The leader's side, for one term. */
  static final class Responder {
    private final MasterTerm term;
    private final CoordinationStore store;
    private final Function<WatchRequest, ClusterInfo> handler;
    private int answeredVersion = ABSENT_VERSION;

    Responder(MasterTerm term, Function<WatchRequest, ClusterInfo> handler) {
      this.term = term;
      this.handler = handler;
      store = term.getContext().coordinationStore();
    }

    void start() {
      term.repeatTask(
          POLL_INTERVAL,
          "responding to a relayed probe",
          () -> term.bind(store.read(REQUEST_PATH)).thenCompose(this::respondIfDue));
      term.addCleanup(
          () -> {
            if (answeredVersion != ABSENT_VERSION) {
              Futures.logFailure(
                  writeResponse(RelayedWatchResponse.newBuilder()), "announcing a term's end");
            }
          });
    }

    private CompletableFuture<Void> respondIfDue(Optional<VersionedRecord> record) {
      if (record.isEmpty() || record.get().version() == answeredVersion) {
        return Futures.completedVoid();
      }
      RelayedWatchRequest request =
          StoredMessages.parse(RelayedWatchRequest.parser(), record.get().value(), REQUEST_PATH);
      if (request.getTerm() != term.getNumber()) {
        return Futures.completedVoid();
      }
      return writeResponse(
              RelayedWatchResponse.newBuilder().setClusterInfo(handler.apply(request.getRequest())))
          .thenRun(() -> answeredVersion = record.get().version());
    }

    /** If another write wins, the standby sees that one, and repeats its request. */
    private CompletableFuture<Boolean> writeResponse(RelayedWatchResponse.Builder response) {
      byte[] value = response.setTerm(term.getNumber()).build().toByteArray();
      return store
          .read(RESPONSE_PATH)
          .thenCompose(previous -> replaceRecord(store, RESPONSE_PATH, previous, value));
    }
  }

  /** A standby's side, for one period in which its direct calls fail. */
  static final class Caller {
    private final CoordinationStore store;
    private CompletableFuture<?> lastPoll = Futures.completedVoid();

    /** The version that the response record had before the pending request, if there is one. */
    private Optional<Integer> earlierResponseVersion = Optional.empty();

    private Optional<ClusterInfo> lastResponse = Optional.empty();
    private long recordedTerm;
    private boolean hasTermEnded;
    private int unansweredPollCount;

    Caller(CoordinationStore store) {
      this.store = store;
    }

    /** Looks for a response, and stores {@code request} unless an earlier one is pending. */
    void pollResponse(WatchRequest request) {
      if (lastPoll.isDone()) {
        lastPoll =
            store
                .readAll(List.of(MasterRegistry.PATH, REQUEST_PATH, RESPONSE_PATH))
                .thenCompose(
                    records -> {
                      processRecords(records.get(0), records.get(2));
                      return earlierResponseVersion.isPresent()
                          ? Futures.completedVoid()
                          : writeRequest(request, records.get(1), getVersion(records.get(2)));
                    });
      }
    }

    Optional<ClusterInfo> findLastResponse() {
      return lastResponse;
    }

    /** Returns whether no term up to {@code watchedTerm} is held any longer. */
    boolean hasTermEnded(long watchedTerm) {
      return hasTermEnded || recordedTerm > watchedTerm;
    }

    /** Counts only successful reads, so that an outage of the coordinators adds nothing. */
    int getUnansweredPollCount() {
      return unansweredPollCount;
    }

    private void processRecords(
        Optional<VersionedRecord> masterRecord, Optional<VersionedRecord> responseRecord) {
      recordedTerm =
          masterRecord.map(it -> MasterRegistry.parseRecord(it.value()).getTerm()).orElse(0L);
      Optional<RelayedWatchResponse> response =
          responseRecord
              .map(
                  it ->
                      StoredMessages.parse(
                          RelayedWatchResponse.parser(), it.value(), RESPONSE_PATH))
              .filter(it -> it.getTerm() == recordedTerm);
      hasTermEnded = response.isPresent() && !response.get().hasClusterInfo();
      if (earlierResponseVersion.isEmpty()) {
        return;
      }
      unansweredPollCount++;
      if (earlierResponseVersion.get() != getVersion(responseRecord)) {
        earlierResponseVersion = Optional.empty();
        if (response.isPresent()) {
          lastResponse = Optional.of(response.get().getClusterInfo());
          unansweredPollCount = 0;
        }
      }
    }

    /** If another standby's request wins, the response to that one serves both. */
    private CompletableFuture<Void> writeRequest(
        WatchRequest request, Optional<VersionedRecord> previous, int responseVersion) {
      byte[] value =
          RelayedWatchRequest.newBuilder()
              .setTerm(recordedTerm)
              .setRequest(request)
              .build()
              .toByteArray();
      return replaceRecord(store, REQUEST_PATH, previous, value)
          .thenRun(() -> earlierResponseVersion = Optional.of(responseVersion));
    }
  }
}
