/** Flushes and compactions, and their schedulers. */
@NullMarked
package io.regionstore.region.maintenance;

import org.jspecify.annotations.NullMarked;
