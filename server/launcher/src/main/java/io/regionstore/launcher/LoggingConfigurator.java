package io.regionstore.launcher;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import io.regionstore.rpc.AuditLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Sends warnings and errors to standard error, unless a Logback configuration file is given. It is
 * code rather than XML because every command and server would parse that XML at its start.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %logger{0}: %msg%n";

  /** Called by Logback's service loader. */
  public LoggingConfigurator() {}

  /**
   * Sets the level of this project's loggers. Libraries keep logging warnings and errors only, and
   * the audit log every request.
   */
  static void setLevel(String levelName) {
    if (LoggerFactory.getLogger("io.regionstore") instanceof ch.qos.logback.classic.Logger logger) {
      logger.getLoggerContext().getLogger(AuditLog.class).setLevel(Level.INFO);
      logger.setLevel(Level.toLevel(levelName));
    }
  }

  /** Runs {@code task}, and discards what the calling thread logs meanwhile. */
  static void runWithoutLogging(Runnable task) {
    Thread thread = Thread.currentThread();
    var filter =
        new TurboFilter() {
          @Override
          public FilterReply decide(
              Marker marker,
              ch.qos.logback.classic.Logger logger,
              Level level,
              String format,
              Object[] arguments,
              Throwable throwable) {
            return Thread.currentThread().equals(thread) ? FilterReply.DENY : FilterReply.NEUTRAL;
          }
        };
    var context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.addTurboFilter(filter);
    try {
      task.run();
    } finally {
      context.getTurboFilterList().remove(filter);
    }
  }

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(loggerContext);
    encoder.setPattern(PATTERN);
    encoder.start();

    var appender = new ConsoleAppender<ILoggingEvent>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();

    var rootLogger = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    rootLogger.setLevel(Level.WARN);
    rootLogger.addAppender(appender);
    // On a machine with only a loopback interface, it warns that channel ids are random.
    loggerContext.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    // The AWS SDK's warnings quote the malformed lines of a credentials file.
    loggerContext.getLogger("software.amazon.awssdk").setLevel(Level.OFF);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }
}
