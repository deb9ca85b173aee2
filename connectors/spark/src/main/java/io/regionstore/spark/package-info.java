/** The Spark data source. See docs/spark.md. */
@NullMarked
package io.regionstore.spark;

import org.jspecify.annotations.NullMarked;
