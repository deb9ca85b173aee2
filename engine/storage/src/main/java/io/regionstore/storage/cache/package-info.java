/** The block cache, and the loading of blocks into it. */
@NullMarked
package io.regionstore.storage.cache;

import org.jspecify.annotations.NullMarked;
