/** Recent writes, sorted in pooled memory. */
@NullMarked
package io.regionstore.storage.memtable;

import org.jspecify.annotations.NullMarked;
