/** Argument checks, failures, schemas and packed mutations. */
@NullMarked
package io.regionstore.client.internal.core;

import org.jspecify.annotations.NullMarked;
