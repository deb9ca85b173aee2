/** The sequential storage that all log segments on one file server share. */
@NullMarked
package io.regionstore.fileservice.journal;

import org.jspecify.annotations.NullMarked;
