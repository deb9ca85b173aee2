/** Replicated append-only files: server, client, recovery and repair. */
@NullMarked
package io.regionstore.fileservice;

import org.jspecify.annotations.NullMarked;
