/** The format of backups, and the jobs that a client or the master runs on them. */
@NullMarked
package io.regionstore.backup;

import org.jspecify.annotations.NullMarked;
