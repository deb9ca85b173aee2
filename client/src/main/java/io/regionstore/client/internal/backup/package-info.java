/** Backups and restores. */
@NullMarked
package io.regionstore.client.internal.backup;

import org.jspecify.annotations.NullMarked;
