/** Locates a key's owner, and sends and retries operations. */
@NullMarked
package io.regionstore.client.internal.routing;

import org.jspecify.annotations.NullMarked;
