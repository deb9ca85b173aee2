package io.regionstore.faulttest.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.Simulation;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.MessageFormatter;

/**
 * Takes the log of a simulation's thread away from the console. A future swallows the exception of
 * a callback, and the product then logs it, so a logged defect fails the run.
 */
public final class LogCapture extends TurboFilter {
  private static final boolean PRINTS_LOG = Boolean.getBoolean("simulation.log");
  private static final ScopedValue<Simulation> SIMULATION = ScopedValue.newInstance();

  static {
    var filter = new LogCapture();
    filter.start();
    ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(filter);
  }

  private LogCapture() {}

  public static <T> T callWithCapture(Simulation simulation, Supplier<T> run) {
    return ScopedValue.where(SIMULATION, simulation).call(run::get);
  }

  @Override
  public FilterReply decide(
      Marker marker,
      ch.qos.logback.classic.Logger logger,
      Level level,
      String format,
      Object[] arguments,
      Throwable throwable) {
    if (!SIMULATION.isBound()) {
      return FilterReply.NEUTRAL;
    }
    Simulation simulation = SIMULATION.get();
    Throwable cause =
        throwable == null ? MessageFormatter.getThrowableCandidate(arguments) : throwable;
    boolean isDefect = cause != null && StoreException.getCode(cause) == ErrorCode.INTERNAL;
    if (isDefect || (PRINTS_LOG && format != null)) {
      String line =
          "%10.6f %-15s %s"
              .formatted(
                  simulation.getNowNanos() / 1e9,
                  simulation.getActiveProcessName(),
                  MessageFormatter.arrayFormat(format, arguments).getMessage());
      if (isDefect) {
        simulation.failRun("a defect was logged: " + line, cause);
      } else {
        System.out.println(line);
      }
    }
    return FilterReply.DENY;
  }
}
