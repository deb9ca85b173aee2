/** Faults inside a server process. Only the main class of the fault test installs them. */
@NullMarked
package io.regionstore.faulttest.injection;

import org.jspecify.annotations.NullMarked;
