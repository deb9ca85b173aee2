package io.regionstore.spark;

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
record TableWrite(SourceOptions options, Layout layout, FieldCodec keyCodec)
    implements Write, BatchWrite {
  private record WriterFactory(
      SourceOptions options, Layout layout, FieldCodec keyCodec, long defaultTimestampMicros)
      implements DataWriterFactory {
    @Override
    public DataWriter<InternalRow> createWriter(int partitionId, long taskId) {
      return new PartitionWriter(options, layout, keyCodec, defaultTimestampMicros);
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
    // Whole milliseconds are valid in tables of either granularity.
    return new WriterFactory(options, layout, keyCodec, System.currentTimeMillis() * 1000);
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
