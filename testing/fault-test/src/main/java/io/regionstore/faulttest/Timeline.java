package io.regionstore.faulttest;

import io.regionstore.faulttest.history.Event;
import io.regionstore.faulttest.history.History;
import io.regionstore.faulttest.history.SplitAnalysis;
import io.regionstore.faulttest.history.SplitAnalysis.RangeChange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Draws a history as SVG: faults as bands, the highest latency over time, and splits as dots. */
final class Timeline {
  private static final int LEFT = 150;
  private static final int PLOT_WIDTH = 1400;
  private static final int TOP = 30;
  private static final int DECADE_HEIGHT = 50;
  private static final int DECADE_COUNT = 5;
  private static final int PLOT_BOTTOM = TOP + DECADE_COUNT * DECADE_HEIGHT;
  private static final int ROW_HEIGHT = 16;
  private static final int TIME_LABEL_COUNT = 10;

  private final List<Event> events;
  private final long endNanos;
  private final StringBuilder svg = new StringBuilder();

  private Timeline(List<Event> events) {
    this.events = events;
    this.endNanos = events.stream().mapToLong(event -> event.time().endNanos()).max().orElse(1);
  }

  static String renderSvg(List<Event> events) {
    var timeline = new Timeline(events);
    timeline.drawAxes();
    int height = timeline.drawFaults();
    timeline.drawLatency();
    SplitAnalysis.findSplits(events).forEach(timeline::drawSplit);
    return """
    <svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">
    <rect width="100%%" height="100%%" fill="white"/>
    <text x="%d" y="16">Grey: the slowest row operation. Dots: the unavailability of each split, red if a fault was in force.</text>
    %s</svg>
    """
        .formatted(LEFT + PLOT_WIDTH + 30, height, LEFT, timeline.svg);
  }

  private void drawAxes() {
    for (int decade = 0; decade <= DECADE_COUNT; decade++) {
      int y = PLOT_BOTTOM - decade * DECADE_HEIGHT;
      drawRectangle(LEFT, y, PLOT_WIDTH, 1, "#ddd", "");
      drawLabel(LEFT - 8, y + 4, "1" + "0".repeat(decade) + " ms");
    }
    for (int index = 1; index <= TIME_LABEL_COUNT; index++) {
      long nanos = endNanos / TIME_LABEL_COUNT * index;
      drawLabel(getX(nanos), PLOT_BOTTOM + ROW_HEIGHT, Math.round(nanos / 1e9) + " s");
    }
  }

  /** Draws one row per kind of fault, and returns the height of the image. */
  private int drawFaults() {
    int y = PLOT_BOTTOM + 2 * ROW_HEIGHT;
    Map<String, List<Event.Fault>> faultsByKind =
        History.selectEvents(events, Event.Fault.class).stream()
            .collect(Collectors.groupingBy(Event.Fault::kind, TreeMap::new, Collectors.toList()));
    for (Map.Entry<String, List<Event.Fault>> entry : faultsByKind.entrySet()) {
      drawLabel(LEFT - 8, y + 10, entry.getKey());
      for (Event.Fault fault : entry.getValue()) {
        int x = getX(fault.time().startNanos());
        drawRectangle(x, y, getX(fault.time().endNanos()) - x + 1, 12, "#e69f00", fault.target());
      }
      y += ROW_HEIGHT;
    }
    return y + ROW_HEIGHT;
  }

  private void drawLatency() {
    var maxNanosByX = new TreeMap<Integer, Long>();
    for (Event.RowOperation operation : History.selectEvents(events, Event.RowOperation.class)) {
      maxNanosByX.merge(
          getX(operation.time().startNanos()), operation.time().getDurationNanos(), Math::max);
    }
    maxNanosByX.forEach(
        (x, nanos) -> drawRectangle(x, getY(nanos), 1, PLOT_BOTTOM - getY(nanos), "#bbb", ""));
  }

  private void drawSplit(RangeChange split) {
    svg.append(
        "<circle cx=\"%d\" cy=\"%d\" r=\"2\" fill=\"%s\"/>\n"
            .formatted(
                getX(split.time().startNanos()),
                getY(split.unavailableNanos()),
                split.isHitByFault() ? "#d00" : "#0072b2"));
  }

  private void drawRectangle(int x, int y, int width, int height, String color, String title) {
    svg.append(
        "<rect x=\"%d\" y=\"%d\" width=\"%d\" height=\"%d\" fill=\"%s\"><title>%s</title></rect>\n"
            .formatted(x, y, width, height, color, title));
  }

  private void drawLabel(int x, int y, String text) {
    svg.append("<text x=\"%d\" y=\"%d\" text-anchor=\"end\">%s</text>\n".formatted(x, y, text));
  }

  private int getX(long nanos) {
    return LEFT + (int) (nanos * PLOT_WIDTH / endNanos);
  }

  private static int getY(long durationNanos) {
    double decades = Math.clamp(Math.log10(durationNanos / 1e6), 0, DECADE_COUNT);
    return PLOT_BOTTOM - (int) (decades * DECADE_HEIGHT);
  }
}
