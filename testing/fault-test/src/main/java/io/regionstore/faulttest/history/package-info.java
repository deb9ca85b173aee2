/** A workload that records every call and result, and a checker that reads only that record. */
@NullMarked
package io.regionstore.faulttest.history;

import org.jspecify.annotations.NullMarked;
