/** The write-ahead log: group commit, read barrier, fencing and replay. */
@NullMarked
package io.regionstore.log;

import org.jspecify.annotations.NullMarked;
