package io.regionstore.examples.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.io.ImmutableBytesWritable;
import org.apache.hadoop.hbase.mapreduce.TableInputFormat;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;

/** Copies every version of every cell of an HBase table, with one task per HBase region. */
public final class HBaseToTable {
  private HBaseToTable() {}

  public static void main(String[] arguments) {
    if (arguments.length < 2 || arguments.length > 3) {
      System.err.println("usage: HBaseToTable HBASE_TABLE TABLE [START_MILLIS]");
      System.exit(2);
    }
    SparkSession spark = SparkSession.builder().getOrCreate();
    var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    Configuration configuration = HBaseConfiguration.create(context.hadoopConfiguration());
    configuration.set(TableInputFormat.INPUT_TABLE, arguments[0]);
    configuration.setInt(TableInputFormat.SCAN_MAXVERSIONS, Integer.MAX_VALUE);
    configuration.setLong(
        TableInputFormat.SCAN_TIMERANGE_START,
        arguments.length == 3 ? Long.parseLong(arguments[2]) : 0);
    configuration.setLong(TableInputFormat.SCAN_TIMERANGE_END, Long.MAX_VALUE);

    JavaRDD<Row> cells =
        context
            .newAPIHadoopRDD(
                configuration, TableInputFormat.class, ImmutableBytesWritable.class, Result.class)
            .values()
            .flatMap(result -> result.listCells().iterator())
            .map(HBaseToTable::convertCell);
    spark
        .createDataFrame(
            cells,
            StructType.fromDDL(
                "key BINARY, family STRING, qualifier BINARY, millis BIGINT, value BINARY"))
        .selectExpr("key", "family", "qualifier", "timestamp_millis(millis) AS timestamp", "value")
        .write()
        .format("regionstore")
        .option("table", arguments[1])
        .option("layout", "cells")
        .mode("append")
        .save();
    spark.stop();
  }

  private static Row convertCell(Cell cell) {
    return RowFactory.create(
        CellUtil.cloneRow(cell),
        new String(CellUtil.cloneFamily(cell), UTF_8),
        CellUtil.cloneQualifier(cell),
        cell.getTimestamp(),
        CellUtil.cloneValue(cell));
  }
}
