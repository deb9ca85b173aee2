/** Checksummed pages in local files, and the scheduling of disk calls. */
@NullMarked
package io.regionstore.fileservice.disk;

import org.jspecify.annotations.NullMarked;
