package io.regionstore.client;

import io.regionstore.client.internal.core.BlockingCaller;
import io.regionstore.client.internal.scan.ScanIterator;
import io.regionstore.protocol.KeyRange;
import java.util.List;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The blocking form of {@link AsyncTable}, which documents each operation. Thread-safe. Methods
 * throw {@link RegionStoreException}, and {@link IllegalStateException} on the event loop.
 */
public final class Table {
  private final AsyncTable table;
  private final BlockingCaller caller;

  @InternalApi
  public Table(AsyncTable table, BlockingCaller caller) {
    this.table = table;
    this.caller = caller;
  }

  public String getName() {
    return table.getName();
  }

  public void mutate(RowMutation mutation) {
    caller.awaitWrite(() -> table.mutate(mutation));
  }

  public void put(byte[] key, String family, byte[] qualifier, byte[] value) {
    caller.awaitWrite(() -> table.put(key, family, qualifier, value));
  }

  public void put(String key, String family, String qualifier, String value) {
    caller.awaitWrite(() -> table.put(key, family, qualifier, value));
  }

  public void deleteRow(byte[] key) {
    caller.awaitWrite(() -> table.deleteRow(key));
  }

  public void deleteRow(String key) {
    caller.awaitWrite(() -> table.deleteRow(key));
  }

  public void load(LoadFile file) {
    caller.awaitWrite(() -> table.load(file));
  }

  @InternalApi
  public List<KeyRange> loadAndListSkipped(LoadFile file, LoadAttempts attempts) {
    return caller.awaitWrite(() -> table.loadAndListSkipped(file, attempts));
  }

  public void deleteRange(byte[] startKey, byte[] endKey) {
    caller.awaitWrite(() -> table.deleteRange(startKey, endKey));
  }

  public void deleteRange(String startKey, String endKey) {
    caller.awaitWrite(() -> table.deleteRange(startKey, endKey));
  }

  public void deletePrefix(byte[] prefix) {
    caller.awaitWrite(() -> table.deletePrefix(prefix));
  }

  public void deletePrefix(String prefix) {
    caller.awaitWrite(() -> table.deletePrefix(prefix));
  }

  /** Does not throw for a failed row: <b>check the result</b>. */
  public BatchResult mutateBatch(List<RowMutation> mutations) {
    return caller.awaitWrite(() -> table.mutateBatch(mutations));
  }

  public BulkWriter newBulkWriter() {
    return table.newBulkWriter();
  }

  public BulkWriter newBulkWriter(long maxBufferedBytes, Consumer<RowFailure> failureListener) {
    return table.newBulkWriter(maxBufferedBytes, failureListener);
  }

  public Optional<Row> get(byte[] key, Selection selection) {
    return caller.awaitRead(() -> table.get(key, selection));
  }

  public Optional<Row> get(byte[] key) {
    return caller.awaitRead(() -> table.get(key));
  }

  public Optional<Row> get(String key) {
    return caller.awaitRead(() -> table.get(key));
  }

  public List<Optional<Row>> getAll(List<byte[]> keys, Selection selection) {
    return caller.awaitRead(() -> table.getAll(keys, selection));
  }

  public List<Optional<Row>> getAll(List<byte[]> keys) {
    return caller.awaitRead(() -> table.getAll(keys));
  }

  public boolean checkAndMutate(Condition condition, RowMutation ifTrue) {
    return caller.awaitWrite(() -> table.checkAndMutate(condition, ifTrue));
  }

  public boolean checkAndMutate(Condition condition, RowMutation ifTrue, RowMutation ifFalse) {
    return caller.awaitWrite(() -> table.checkAndMutate(condition, ifTrue, ifFalse));
  }

  public Row update(RowUpdate update) {
    return caller.awaitWrite(() -> table.update(update));
  }

  public long increment(byte[] key, String family, byte[] qualifier, long amount) {
    return caller.awaitWrite(() -> table.increment(key, family, qualifier, amount));
  }

  public long increment(String key, String family, String qualifier, long amount) {
    return caller.awaitWrite(() -> table.increment(key, family, qualifier, amount));
  }

  public byte[] append(byte[] key, String family, byte[] qualifier, byte[] suffix) {
    return caller.awaitWrite(() -> table.append(key, family, qualifier, suffix));
  }

  /**
   * Returns the rows of {@code scan}. Each iterator runs the scan, one page ahead of its reader.
   */
  public Iterable<Row> scan(Scan scan) {
    return () -> new ScanIterator(table.newScanner(scan), caller);
  }

  /** Returns the rows of {@code scan} as a lazy stream, which needs no closing. */
  public Stream<Row> scanToStream(Scan scan) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(
            scan(scan).iterator(), Spliterator.ORDERED | Spliterator.NONNULL),
        false);
  }

  public List<Row> scanToList(Scan scan) {
    return caller.awaitRead(() -> table.scanToList(scan));
  }

  public List<List<Row>> scanAll(List<Scan> scans) {
    return caller.awaitRead(() -> table.scanAll(scans));
  }

  public long countRows(Scan scan) {
    return caller.awaitRead(() -> table.countRows(scan));
  }

  public List<AggregateGroup> aggregate(Scan scan, Aggregation aggregation) {
    return caller.awaitRead(() -> table.aggregate(scan, aggregation));
  }

  /** Passes each group to {@code consumer} on the calling thread, in bounded memory. */
  public void aggregate(Scan scan, Aggregation aggregation, Consumer<AggregateGroup> consumer) {
    AggregateReader reader = table.newAggregateReader(scan, aggregation);
    List<AggregateGroup> groups;
    do {
      groups = caller.awaitRead(reader::readNextGroups);
      groups.forEach(consumer);
    } while (!groups.isEmpty());
  }

  public ChangeToken getOldestChangeToken(byte[] startKey, byte[] endKey) {
    return caller.awaitRead(() -> table.getOldestChangeToken(startKey, endKey));
  }

  public ChangeToken getLatestChangeToken(byte[] startKey, byte[] endKey) {
    return caller.awaitRead(() -> table.getLatestChangeToken(startKey, endKey));
  }

  /**
   * Returns the endless sequence of batches after {@code token}. Each iterator has its own {@link
   * ChangeReader}.
   */
  public Iterable<ChangeBatch> readChanges(ChangeToken token) {
    return () -> {
      ChangeReader reader = table.newChangeReader(token);
      return Stream.generate(() -> caller.awaitRead(reader::readNextBatch)).iterator();
    };
  }
}
