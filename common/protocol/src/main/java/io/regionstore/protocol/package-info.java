/** The data model, its packed encoding, and the messages between processes. */
@NullMarked
package io.regionstore.protocol;

import org.jspecify.annotations.NullMarked;
