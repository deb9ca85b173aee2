/** Creates, promotes and monitors replicas, and passes their sources' schemas on. */
@NullMarked
package io.regionstore.master.replication;

import org.jspecify.annotations.NullMarked;
