/** Options and output formats that all commands share. */
@NullMarked
package io.regionstore.commandsupport;

import org.jspecify.annotations.NullMarked;
