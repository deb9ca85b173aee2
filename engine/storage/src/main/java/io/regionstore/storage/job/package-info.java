/** The execution of flushes and compactions. */
@NullMarked
package io.regionstore.storage.job;

import org.jspecify.annotations.NullMarked;
