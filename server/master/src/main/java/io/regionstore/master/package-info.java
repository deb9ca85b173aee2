/** The master process: metadata, recovery, balancing and garbage collection. */
@NullMarked
package io.regionstore.master;

import org.jspecify.annotations.NullMarked;
