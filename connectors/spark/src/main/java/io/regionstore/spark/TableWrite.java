package io.regionstore.spark;

import io.regionstore.client.OperatorClient;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriterCommitMessage;

/**
 * An append. Rows are visible once written, so the job has nothing to commit or abort. Every cell
 * has an explicit timestamp, so a repeated task writes the same cells.
 */
record TableWrite(
    SourceOptions options, Layout layout, FieldCodec keyCodec, boolean hasTimestampColumn)
    implements Write, BatchWrite {
  private record WriterFactory(
      SourceOptions options,
      long tableId,
      Layout layout,
      FieldCodec keyCodec,
      long defaultTimestampMicros)
      implements DataWriterFactory {
    @Override
    public DataWriter<InternalRow> createWriter(int partitionId, long taskId) {
      return new PartitionWriter(options, tableId, layout, keyCodec, defaultTimestampMicros);
    }
  }

  @Override
  public String description() {
    return "regionstore " + options.tableName();
  }

  @Override
  public BatchWrite toBatch() {
    return this;
  }

  @Override
  public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
    try (OperatorClient client = OperatorClient.fromClient(options.connectTaskClient())) {
      long tableId = client.lookUpTableId(options.tableName());
      return new WriterFactory(
          options,
          tableId,
          layout,
          keyCodec,
          hasTimestampColumn ? 0 : fetchTimestampMicros(client));
    }
  }

  /** The driver's clock may be wrong, and would then reorder the job and other clients' writes. */
  private long fetchTimestampMicros(OperatorClient client) {
    return client
        .assignTimestampMicros(options.tableName())
        // Whole milliseconds are valid in tables of either granularity.
        .orElseGet(() -> System.currentTimeMillis() * 1000);
  }

  /** Several attempts of a task may commit, since they write the same cells. */
  @Override
  public boolean useCommitCoordinator() {
    return false;
  }

  @Override
  public void commit(WriterCommitMessage[] messages) {}

  @Override
  public void abort(WriterCommitMessage[] messages) {}
}
