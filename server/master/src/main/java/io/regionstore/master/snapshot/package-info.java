/** Users' snapshots, their leases and their removal. */
@NullMarked
package io.regionstore.master.snapshot;

import org.jspecify.annotations.NullMarked;
