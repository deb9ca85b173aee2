/** Typed remote calls and their Netty transport. */
@NullMarked
package io.regionstore.rpc;

import org.jspecify.annotations.NullMarked;
