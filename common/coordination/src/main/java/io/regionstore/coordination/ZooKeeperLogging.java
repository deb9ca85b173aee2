package io.regionstore.coordination;

import ch.qos.logback.classic.Level;
import org.slf4j.LoggerFactory;

/**
 * Disables the logging of ZooKeeper, which logs every election step and refused connection with a
 * stack trace.
 */
public final class ZooKeeperLogging {
  private ZooKeeperLogging() {}

  /** Keeps only ZooKeeper's errors, unless the logging configuration sets a level for it. */
  public static void applyDefaultLevel() {
    setDefaultLevel("org.apache.zookeeper", Level.ERROR);
    // It reports each lost follower as an unexpected error.
    setDefaultLevel("org.apache.zookeeper.server.quorum.LearnerHandler", Level.OFF);
  }

  private static void setDefaultLevel(String loggerName, Level level) {
    if (LoggerFactory.getLogger(loggerName) instanceof ch.qos.logback.classic.Logger logger
        && logger.getLevel() == null) {
      logger.setLevel(level);
    }
  }
}
