/** Backups and restores. */
@NullMarked
package io.regionstore.master.backup;

import org.jspecify.annotations.NullMarked;
