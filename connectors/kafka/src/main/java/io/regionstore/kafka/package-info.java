/** The Kafka Connect sink. See docs/guides/kafka.md. */
@NullMarked
package io.regionstore.kafka;

import org.jspecify.annotations.NullMarked;
