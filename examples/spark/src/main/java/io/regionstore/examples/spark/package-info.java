/** Example jobs for the Spark data source. See docs/guides/spark.md. */
@NullMarked
package io.regionstore.examples.spark;

import org.jspecify.annotations.NullMarked;
