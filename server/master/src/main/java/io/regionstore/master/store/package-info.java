/** The metadata table: its rows, its state in memory, and the rules of a commit. */
@NullMarked
package io.regionstore.master.store;

import org.jspecify.annotations.NullMarked;
