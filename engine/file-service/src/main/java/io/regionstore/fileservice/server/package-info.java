/** The file server: its registration, replicas and background checks. */
@NullMarked
package io.regionstore.fileservice.server;

import org.jspecify.annotations.NullMarked;
