/** Moves regions, to even out the load and to drain servers. */
@NullMarked
package io.regionstore.master.balance;

import org.jspecify.annotations.NullMarked;
