/** The format of store files, with its writers and cursors. */
@NullMarked
package io.regionstore.storage.file;

import org.jspecify.annotations.NullMarked;
