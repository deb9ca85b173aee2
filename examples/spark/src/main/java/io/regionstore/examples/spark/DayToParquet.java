package io.regionstore.examples.spark;

import static org.apache.spark.sql.functions.col;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.SparkSession;

/** Writes the cells whose timestamps are in one UTC day to Parquet files. */
public final class DayToParquet {
  private DayToParquet() {}

  public static void main(String[] arguments) {
    if (arguments.length < 3 || arguments.length > 4) {
      System.err.println("usage: DayToParquet TABLE YYYY-MM-DD OUTPUT_DIRECTORY [SCHEMA]");
      System.exit(2);
    }
    Instant start = LocalDate.parse(arguments[1]).atStartOfDay(ZoneOffset.UTC).toInstant();
    Instant end = start.plus(Duration.ofDays(1));

    SparkSession spark = SparkSession.builder().getOrCreate();
    DataFrameReader reader = spark.read().format("regionstore").option("table", arguments[0]);
    if (arguments.length == 4) {
      reader = reader.schema(arguments[3]);
    }
    reader
        .load()
        .where(col("timestamp").geq(start).and(col("timestamp").lt(end)))
        .write()
        .parquet(arguments[2]);
    spark.stop();
  }
}
