package io.regionstore.cli;

import io.regionstore.client.Cell;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeBatch;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Table;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.KeyRange;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code regionstore changes}. */
@Command(
    name = "changes",
    description = "Print a table's changes, from the oldest retained one or from a stored token.",
    footer = "  regionstore changes readings --token-file readings.token --follow")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ChangesCommand extends ClientCommand.ForTable {
  private static final Duration IDLE_SAVE_INTERVAL = Duration.ofSeconds(5);

  @Mixin private ReadCommands.RangeArguments rangeArguments;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "Resume from this file, with its key range, if it exists. Replace it once a batch has been read from a pipe, or is durable in a file.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--print-tokens",
      description =
          "Print the token after each batch, and never write --token-file. The consumer stores the token once it has applied the batch.")
  private boolean printsTokens;

  @Option(
      names = "--follow",
      description =
          "Wait for further changes. Otherwise, end after those acknowledged before the start.")
  private boolean isFollowing;

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      converter = TimeRangeArguments.ToMicros.class,
      description = "Without a token, start at this position: ISO 8601, or microseconds.")
  private @Nullable Long startTimeMicros;

  @Override
  void execute(RegionStoreClient client) throws IOException {
    Table table = client.getTable(tableName);
    ChangeToken startToken = findStartToken(table);
    if (startTimeMicros != null
        && tokenFile != null
        && !printsTokens
        && Files.notExists(tokenFile)) {
      checkStartToken(table, startToken);
    }
    printChanges(table, startToken);
  }

  /**
   * Throws if any region refuses {@code token}. A token file takes precedence over a corrected
   * start time, and must outlast every later failure, or the next run would skip changes.
   */
  private static void checkStartToken(Table table, ChangeToken token) {
    for (ChangeBatch batch : table.readChanges(token)) {
      if (batch.isCaughtUp() || batch.token().getWatermark() > token.getWatermark()) {
        return;
      }
    }
  }

  private void printChanges(Table table, ChangeToken startToken) throws IOException {
    if (!printsTokens) {
      saveToken(startToken);
    }
    long lastSaveNanos = System.nanoTime();
    for (ChangeBatch batch : table.readChanges(startToken)) {
      for (Change change : batch.changes()) {
        ChangeResult result = ChangeResult.fromChange(change);
        output.printResult(result, result::formatText);
      }
      StandardWriter.checkOutput(command.commandLine().getOut());
      boolean isLastBatch = batch.isCaughtUp() && !isFollowing;
      if (isLastBatch
          || !batch.changes().isEmpty()
          || System.nanoTime() - lastSaveNanos > IDLE_SAVE_INTERVAL.toNanos()) {
        saveToken(batch.token());
        lastSaveNanos = System.nanoTime();
      }
      if (isLastBatch) {
        return;
      }
    }
  }

  private ChangeToken findStartToken(Table table) {
    KeyRange range = rangeArguments.requireNonEmptyRange(command);
    if (tokenFile == null || Files.notExists(tokenFile)) {
      ChangeToken oldest =
          table.getOldestChangeToken(range.start().toByteArray(), range.end().toByteArray());
      return startTimeMicros == null ? oldest : oldest.withStartPosition(startTimeMicros);
    }
    ChangeToken token = readToken(tokenFile);
    KeyRange tokenRange = KeyRange.copyOf(token.getStartKey(), token.getEndKey());
    if (!range.equals(KeyRange.ALL) && !range.equals(tokenRange)) {
      throw new ParameterException(
          command.commandLine(),
          "the token in %s is for the keys %s, and the options select %s"
              .formatted(tokenFile, tokenRange, range));
    }
    return token;
  }

  private static ChangeToken readToken(Path file) {
    try {
      return ChangeToken.parse(Files.readString(file).strip());
    } catch (IOException | InvalidRequestException failure) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot read a token from --token-file=%s, which must be as this command wrote it: %s"
              .formatted(file, failure.getMessage()),
          failure);
    }
  }

  /** Publishes {@code token} after the changes that precede it. */
  private void saveToken(ChangeToken token) throws IOException {
    if (printsTokens) {
      output.printResult(Map.of("token", token.toString()), () -> "token\t" + token);
      return;
    }
    if (tokenFile == null) {
      return;
    }
    StandardWriter.awaitDelivery(command.commandLine().getOut());
    try {
      DurableFiles.replaceFile(
          tokenFile.toAbsolutePath(), (token + "\n").getBytes(StandardCharsets.US_ASCII));
    } catch (IOException failure) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot write --token-file=%s, whose directory must exist and be writable: %s"
              .formatted(tokenFile, failure),
          failure);
    }
  }

  record ChangeResult(String key, long position, List<MutationResult> mutations) {
    static ChangeResult fromChange(Change change) {
      return switch (change) {
        case Change.RowWrite(long position, byte[] key, var mutations) ->
            new ChangeResult(
                ByteText.format(key),
                position,
                mutations.stream().map(MutationResult::fromMutation).toList());
        case Change.RangeDelete(long position, byte[] startKey, byte[] endKey) ->
            new ChangeResult(
                ByteText.format(startKey),
                position,
                List.of(
                    new MutationResult(
                        "delete_range", null, null, null, null, null, ByteText.format(endKey))));
      };
    }

    String formatText() {
      return mutations.stream()
          .map(mutation -> position + "\t" + key + "\t" + mutation.formatText())
          .collect(Collectors.joining("\n"));
    }
  }

  record MutationResult(
      String type,
      @Nullable String family,
      @Nullable String qualifier,
      @Nullable Long timestamp,
      @Nullable String value,
      @Nullable Long endTimestamp,
      @Nullable String endKey) {
    static MutationResult fromMutation(Change.Mutation mutation) {
      return switch (mutation) {
        case Change.SetCell(Cell cell) ->
            new MutationResult(
                "set_cell",
                cell.family(),
                ByteText.format(cell.qualifier()),
                cell.timestampMicros(),
                ByteText.format(cell.value()),
                null,
                null);
        case Change.DeleteColumn(
                String family,
                byte[] qualifier,
                long startMicros,
                long endMicros) ->
            new MutationResult(
                "delete_column",
                family,
                ByteText.format(qualifier),
                startMicros,
                null,
                endMicros,
                null);
        case Change.DeleteFamily(String family) ->
            new MutationResult("delete_family", family, null, null, null, null, null);
        case Change.DeleteRow() ->
            new MutationResult("delete_row", null, null, null, null, null, null);
      };
    }

    String formatText() {
      return Stream.of(
              type,
              qualifier == null ? family : family + ":" + qualifier,
              timestamp,
              value,
              endTimestamp,
              endKey)
          .filter(Objects::nonNull)
          .map(String::valueOf)
          .collect(Collectors.joining("\t"));
    }
  }
}
