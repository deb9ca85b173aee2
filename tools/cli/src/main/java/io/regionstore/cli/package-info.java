/** The regionstore command. */
@NullMarked
package io.regionstore.cli;

import org.jspecify.annotations.NullMarked;
