/** Routes, schedules and executes clients' reads and writes. */
@NullMarked
package io.regionstore.region.request;

import org.jspecify.annotations.NullMarked;
