package io.regionstore.importexport;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes each valid record to {@code rowSink}, and adds errors and skipped lines to {@code
 * messages}.
 */
record RecordingConsumer(Consumer<InputRow> rowSink, List<String> messages) implements RowConsumer {
  @Override
  public boolean acceptRecords(List<InputRecord> records) {
    var rows = new ArrayList<InputRow>();
    for (InputRecord record : records) {
      try {
        rows.add(record.parser().get());
      } catch (IllegalArgumentException exception) {
        messages.add(record.lineNumber() + ": " + exception.getMessage());
        return true;
      }
    }
    rows.forEach(rowSink);
    return true;
  }

  @Override
  public void reportSkippedLine(long lineNumber, String text) {
    messages.add("skipped " + lineNumber);
  }

  @Override
  public void reportNote(String message) {}
}
