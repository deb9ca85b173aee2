/** The Cloud Bigtable v2 gRPC front end over the Java client. */
@NullMarked
package io.regionstore.gateway;

import org.jspecify.annotations.NullMarked;
