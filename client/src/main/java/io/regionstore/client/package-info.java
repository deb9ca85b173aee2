/** The Java client. */
@NullMarked
package io.regionstore.client;

import org.jspecify.annotations.NullMarked;
