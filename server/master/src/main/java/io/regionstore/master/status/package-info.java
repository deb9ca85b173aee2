/** Listings, the consistency check, and the console's view of the cluster. */
@NullMarked
package io.regionstore.master.status;

import org.jspecify.annotations.NullMarked;
