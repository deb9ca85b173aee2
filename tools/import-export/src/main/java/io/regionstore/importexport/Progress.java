package io.regionstore.importexport;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** A progress line that is redrawn on a terminal, and the messages above it. Thread-safe. */
public final class Progress implements AutoCloseable {
  private static final long REDRAW_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final int BAR_WIDTH = 30;
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter output;
  private final boolean isTerminal;
  private final DoubleSupplier fraction;
  private final long startNanos = System.nanoTime();
  private long lastDrawNanos = startNanos;

  /** {@code fraction} returns how much of the work is done, or NaN if the total is unknown. */
  public Progress(PrintWriter output, boolean isTerminal, DoubleSupplier fraction) {
    this.output = output;
    this.isTerminal = isTerminal;
    this.fraction = fraction;
  }

  /** Describes {@code rowCount} rows with the time and rate since this object was created. */
  public String formatRate(long rowCount) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    return String.format(
        Locale.ROOT, "%,d rows in %.1f s, %,.0f a second", rowCount, seconds, rowCount / seconds);
  }

  void update(long rowCount) {
    redrawLine(() -> formatRate(rowCount));
  }

  /** Draws the bar and {@code text} on a terminal, unless the last redraw was too recent. */
  public synchronized void redrawLine(Supplier<String> text) {
    if (isTerminal && System.nanoTime() - lastDrawNanos >= REDRAW_INTERVAL_NANOS) {
      lastDrawNanos = System.nanoTime();
      output.print(ERASE_LINE + formatBar(fraction.getAsDouble()) + text.get());
      output.flush();
    }
  }

  public synchronized void printMessage(String message) {
    output.println(isTerminal ? ERASE_LINE + message : message);
  }

  @Override
  public synchronized void close() {
    output.print(isTerminal ? ERASE_LINE : "");
    output.flush();
  }

  private static String formatBar(double fraction) {
    if (!Double.isFinite(fraction)) {
      return "";
    }
    int filledWidth = Math.clamp(Math.round(fraction * BAR_WIDTH), 0, BAR_WIDTH);
    return "[%s%s] %3.0f%%  "
        .formatted("=".repeat(filledWidth), " ".repeat(BAR_WIDTH - filledWidth), 100 * fraction);
  }
}
