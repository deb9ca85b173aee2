/** Example programs for the Java client. */
@NullMarked
package io.regionstore.examples;

import org.jspecify.annotations.NullMarked;
