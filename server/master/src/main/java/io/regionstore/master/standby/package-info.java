/** A standby's copy of the metadata, which follows the log of the active master. */
@NullMarked
package io.regionstore.master.standby;

import org.jspecify.annotations.NullMarked;
