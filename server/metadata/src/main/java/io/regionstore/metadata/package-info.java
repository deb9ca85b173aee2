/** The cluster map, the transitions of region records, and the records kept in ZooKeeper. */
@NullMarked
package io.regionstore.metadata;

import org.jspecify.annotations.NullMarked;
