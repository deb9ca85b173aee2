/**
 * The implementations of the client's interfaces. This package and those below it are not API, and
 * can change in any release.
 */
@NullMarked
package io.regionstore.client.internal;

import org.jspecify.annotations.NullMarked;
