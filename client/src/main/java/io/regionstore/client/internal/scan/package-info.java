/** Gets and scans. */
@NullMarked
package io.regionstore.client.internal.scan;

import org.jspecify.annotations.NullMarked;
