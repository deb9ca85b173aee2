/** Event loop, clock, settings and errors: what every other module is given. */
@NullMarked
package io.regionstore.runtime;

import org.jspecify.annotations.NullMarked;
