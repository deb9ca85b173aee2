/** Placement, replicated appends, reads, and the sealing of open files. */
@NullMarked
package io.regionstore.fileservice.client;

import org.jspecify.annotations.NullMarked;
