/** Commits changes of region records to the metadata, in order. */
@NullMarked
package io.regionstore.region.commit;

import org.jspecify.annotations.NullMarked;
