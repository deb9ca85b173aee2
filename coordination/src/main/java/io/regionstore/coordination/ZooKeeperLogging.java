package io.regionstore.coordination;

import ch.qos.logback.classic.Level;
import org.slf4j.LoggerFactory;

/** Silences ZooKeeper, which logs every election step and refused connection with a stack trace. */
final class ZooKeeperLogging {
  private ZooKeeperLogging() {}

  /** Keeps only ZooKeeper's errors, unless the logging configuration sets a level for it. */
  static void applyDefaultLevel() {
    if (LoggerFactory.getLogger("org.apache.zookeeper")
            instanceof ch.qos.logback.classic.Logger logger
        && logger.getLevel() == null) {
      logger.setLevel(Level.ERROR);
    }
  }
}
