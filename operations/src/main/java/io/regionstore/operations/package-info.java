/** Health endpoints, Prometheus metrics and the web console. */
@NullMarked
package io.regionstore.operations;

import org.jspecify.annotations.NullMarked;
