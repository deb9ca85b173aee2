/** The file service's records in the coordination store. */
@NullMarked
package io.regionstore.fileservice.catalog;

import org.jspecify.annotations.NullMarked;
