/** Deletes the files and logs that no record names. */
@NullMarked
package io.regionstore.master.gc;

import org.jspecify.annotations.NullMarked;
