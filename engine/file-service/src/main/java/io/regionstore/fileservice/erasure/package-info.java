/** The erasure codes, and the mapping from files to shards. */
@NullMarked
package io.regionstore.fileservice.erasure;

import org.jspecify.annotations.NullMarked;
