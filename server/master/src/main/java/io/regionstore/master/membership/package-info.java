/** Region servers: their registration, heartbeats, health and copies of the cluster map. */
@NullMarked
package io.regionstore.master.membership;

import org.jspecify.annotations.NullMarked;
