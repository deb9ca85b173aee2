/** The log-structured storage engine. */
@NullMarked
package io.regionstore.storage;

import org.jspecify.annotations.NullMarked;
