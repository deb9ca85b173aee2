/** Replicated append-only files: the interface, the settings and the calls to file servers. */
@NullMarked
package io.regionstore.fileservice;

import org.jspecify.annotations.NullMarked;
