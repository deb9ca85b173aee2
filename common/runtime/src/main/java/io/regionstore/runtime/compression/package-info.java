/**
 * The compression of log batches and store file blocks. Only servers use it, so its native
 * libraries are optional dependencies, which clients do not inherit.
 */
@NullMarked
package io.regionstore.runtime.compression;

import org.jspecify.annotations.NullMarked;
