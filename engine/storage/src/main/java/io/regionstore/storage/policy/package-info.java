/** The choice of compactions and split keys. */
@NullMarked
package io.regionstore.storage.policy;

import org.jspecify.annotations.NullMarked;
