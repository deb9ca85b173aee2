/** Row reads and scans over a region's memtables and files. */
@NullMarked
package io.regionstore.storage.read;

import org.jspecify.annotations.NullMarked;
