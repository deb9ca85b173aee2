/** The encoding of a row's mutations, their merge, and retention rules. */
@NullMarked
package io.regionstore.storage.row;

import org.jspecify.annotations.NullMarked;
