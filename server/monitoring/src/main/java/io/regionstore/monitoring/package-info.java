/** Health endpoints, Prometheus metrics and the web console. */
@NullMarked
package io.regionstore.monitoring;

import org.jspecify.annotations.NullMarked;
