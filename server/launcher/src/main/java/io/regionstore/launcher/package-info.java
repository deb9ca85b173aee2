/** Starts server processes and the local cluster. */
@NullMarked
package io.regionstore.launcher;

import org.jspecify.annotations.NullMarked;
