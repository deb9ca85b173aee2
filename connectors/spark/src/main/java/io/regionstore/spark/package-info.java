/** The Spark data source. See docs/guides/spark.md. */
@NullMarked
package io.regionstore.spark;

import org.jspecify.annotations.NullMarked;
