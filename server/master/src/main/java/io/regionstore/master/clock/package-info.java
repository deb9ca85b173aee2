/** The cluster's times. */
@NullMarked
package io.regionstore.master.clock;

import org.jspecify.annotations.NullMarked;
