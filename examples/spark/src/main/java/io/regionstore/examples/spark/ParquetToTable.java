package io.regionstore.examples.spark;

import org.apache.spark.sql.SparkSession;

/** Loads Parquet files into a table. Their columns key and timestamp address the cells. */
public final class ParquetToTable {
  private ParquetToTable() {}

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: ParquetToTable INPUT_DIRECTORY TABLE");
      System.exit(2);
    }
    SparkSession spark = SparkSession.builder().getOrCreate();
    spark
        .read()
        .parquet(arguments[0])
        .write()
        .format("regionstore")
        .option("table", arguments[1])
        .mode("append")
        .save();
    spark.stop();
  }
}
