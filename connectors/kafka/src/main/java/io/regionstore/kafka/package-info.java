/** The Kafka Connect sink. See docs/kafka.md. */
@NullMarked
package io.regionstore.kafka;

import org.jspecify.annotations.NullMarked;
