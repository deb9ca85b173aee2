/** The policies that choose file servers for replicas. They do no I/O. */
@NullMarked
package io.regionstore.fileservice.placement;

import org.jspecify.annotations.NullMarked;
