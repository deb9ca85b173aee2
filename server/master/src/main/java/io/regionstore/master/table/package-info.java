/** Creates, alters and drops tables, keeps their undo snapshots, and maintains their regions. */
@NullMarked
package io.regionstore.master.table;

import org.jspecify.annotations.NullMarked;
