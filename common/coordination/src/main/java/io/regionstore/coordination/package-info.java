/** The coordination store and the embedded ZooKeeper coordinator. */
@NullMarked
package io.regionstore.coordination;

import org.jspecify.annotations.NullMarked;
