/** Administrative calls, to the master or to any server. */
@NullMarked
package io.regionstore.client.internal.call;

import org.jspecify.annotations.NullMarked;
