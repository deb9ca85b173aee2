/** The restoration of lost and corrupt replicas. */
@NullMarked
package io.regionstore.fileservice.repair;

import org.jspecify.annotations.NullMarked;
