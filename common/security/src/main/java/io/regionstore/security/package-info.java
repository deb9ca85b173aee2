/** Certificate authorities, and the rights of clients. */
@NullMarked
package io.regionstore.security;

import org.jspecify.annotations.NullMarked;
