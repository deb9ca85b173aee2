/** The settings and the services of one master term. */
@NullMarked
package io.regionstore.master.term;

import org.jspecify.annotations.NullMarked;
