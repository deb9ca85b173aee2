/** A real S3-compatible server for tests. */
@NullMarked
package io.regionstore.objectstore;

import org.jspecify.annotations.NullMarked;
