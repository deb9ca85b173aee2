/** The last hour of requests and events, which every master keeps in memory for the console. */
@NullMarked
package io.regionstore.monitoring.history;

import org.jspecify.annotations.NullMarked;
