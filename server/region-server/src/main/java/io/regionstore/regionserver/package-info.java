/** The region server process. */
@NullMarked
package io.regionstore.regionserver;

import org.jspecify.annotations.NullMarked;
