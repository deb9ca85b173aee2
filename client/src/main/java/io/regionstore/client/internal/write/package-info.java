/** Batches, the bulk writer, row updates and range deletes. */
@NullMarked
package io.regionstore.client.internal.write;

import org.jspecify.annotations.NullMarked;
