/**
 * Encodes the rows of a data block by column, without a schema. {@link ColumnarBlock} has the
 * format.
 */
@NullMarked
package io.regionstore.storage.columnar;

import org.jspecify.annotations.NullMarked;
