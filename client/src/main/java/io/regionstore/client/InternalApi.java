package io.regionstore.client;

import java.lang.annotation.Documented;

/**
 * Marks a member that is public only for the packages under {@code io.regionstore.client.internal}.
 * Applications must not use it, because any release can change it.
 */
@Documented
public @interface InternalApi {}
