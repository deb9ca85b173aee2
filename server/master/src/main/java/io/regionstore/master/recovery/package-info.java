/** Fences dead servers, reassigns their regions, and resolves their splits. */
@NullMarked
package io.regionstore.master.recovery;

import org.jspecify.annotations.NullMarked;
