/** Fault injection, history checking and whole-cluster simulation. */
@NullMarked
package io.regionstore.faulttest;

import org.jspecify.annotations.NullMarked;
