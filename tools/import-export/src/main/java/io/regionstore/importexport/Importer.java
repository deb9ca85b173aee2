package io.regionstore.importexport;

import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;

/** Streams CSV or JSON Lines into a table. Memory does not grow with the number of rows. */
public final class Importer {
  private static final int PEEK_LENGTH = 4096;

  /** UTF-16 without a byte order mark, a ZIP file such as .xlsx, or gzip. */
  private static final Pattern BINARY_START = Pattern.compile(".?\\x00|PK\\x03\\x04|\\x1f");

  /** Comments before the first object do not make the file CSV. They are reported as bad rows. */
  private static final Pattern JSON_OBJECT_START =
      Pattern.compile("(?:\\s*+(?:#|//|```).*+)*+\\s*+\\{");

  private static final Pattern JSON_ARRAY_START = Pattern.compile("\\s*\\[\\s*[{\\]]");

  /**
   * The outcome of an import.
   *
   * @param rowCount the rows that were written
   * @param errorCount the records that were bad, and the writes that failed
   * @param unknownCount those of the failed writes that may have been applied
   * @param stopLineNumber the first line that was left unread after too many errors, or 0
   */
  public record Result(long rowCount, long errorCount, long unknownCount, long stopLineNumber) {
    Result(long rowCount, long errorCount, long stopLineNumber) {
      this(rowCount, errorCount, /* unknownCount= */ 0, stopLineNumber);
    }

    /** Throws if a row was not imported, with {@code OUTCOME_UNKNOWN} if one may have been. */
    public void throwIfIncomplete() {
      if (errorCount == 0) {
        return;
      }
      String message = "%d row(s) were not imported".formatted(errorCount - unknownCount);
      if (unknownCount > 0) {
        message += ", and %d more may or may not have been".formatted(unknownCount);
      }
      if (stopLineNumber != 0) {
        message += ", and --max-errors stopped the import before line " + stopLineNumber;
      }
      throw new StoreException(
          unknownCount > 0 ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.INVALID_ARGUMENT, message);
    }
  }

  private Importer() {}

  /**
   * Reports each bad row to {@code progress}, and writes the others.
   *
   * @throws StoreException {@code INVALID_ARGUMENT} if the input cannot be split into rows. The
   *     rows before that point are written
   */
  public static Result importRows(
      RegionStoreClient client,
      String tableName,
      InputStream input,
      ImportOptions options,
      Progress progress)
      throws IOException {
    TableDefinition definition = client.getAdmin().lookUpTable(tableName);
    List<String> families = definition.families().stream().map(FamilyDefinition::name).toList();
    var loader = new RowLoader(bindTable(client, tableName), definition, options, progress);
    try (loader) {
      readRecords(input, options, families, loader);
    } catch (IllegalArgumentException exception) {
      throw new StoreException(ErrorCode.INVALID_ARGUMENT, String.valueOf(exception.getMessage()));
    }
    return loader.getResult();
  }

  /**
   * As {@link #importRows}, but sorts the rows, and then adds them as load files.
   *
   * @throws StoreException {@code INVALID_ARGUMENT} if the input cannot be split into rows. No row
   *     is loaded then
   */
  public static Result loadRows(
      RegionStoreClient client,
      String tableName,
      InputStream input,
      ImportOptions options,
      BulkOptions bulkOptions,
      Progress progress)
      throws IOException {
    TableDefinition definition = client.getAdmin().lookUpTable(tableName);
    List<String> families = definition.families().stream().map(FamilyDefinition::name).toList();
    try (var loader =
        new BulkLoader(
            OperatorClient.fromClient(client),
            bindTable(client, tableName),
            definition,
            options,
            bulkOptions,
            progress)) {
      loader.checkTable();
      readRecords(input, options, families, loader);
      return loader.loadRows();
    } catch (IllegalArgumentException exception) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, exception.getMessage() + ". No row was loaded");
    }
  }

  /** An import that continued in a new table of the same name would leave a part of its rows. */
  private static Table bindTable(RegionStoreClient client, String tableName) {
    OperatorClient operator = OperatorClient.fromClient(client);
    return operator.getBoundTable(tableName, operator.lookUpTableId(tableName));
  }

  static void readRecords(
      InputStream bytes, ImportOptions options, List<String> families, RowConsumer consumer)
      throws IOException {
    var mapping = new ColumnMapping(options, families);
    if (!options.family().isEmpty()) {
      mapping.checkFamily(options.family());
    }
    var lineEnd = new LineEndTracker(decodeInput(bytes, options.encoding()));
    var input = new BufferedReader(lineEnd, 1 << 16);
    String prefix = peekPrefix(input, PEEK_LENGTH);
    if (BINARY_START.matcher(prefix).lookingAt()) {
      throw new IllegalArgumentException(
          "the input is not text in the encoding %s. Decompress it, save it as CSV, or name its --encoding, such as UTF-16LE"
              .formatted(options.encoding()));
    }
    if (JSON_ARRAY_START.matcher(prefix).lookingAt()) {
      throw new IllegalArgumentException(
          "expected one JSON object per line, got an array. Convert it with: jq -c '.[]'");
    }
    if (JSON_OBJECT_START.matcher(prefix).lookingAt()) {
      new JsonLinesInput(mapping).readRecords(input, consumer);
    } else if (prefix.isEmpty() && options.isExport()) {
      consumer.reportNote(
          "the input is empty: it is the JSON export of an empty table, or the export failed");
    } else {
      CsvInput.readRecords(input, lineEnd, mapping, consumer);
    }
  }

  /** Marks undecodable bytes and reads on, so that the error is reported with its line. */
  private static Reader decodeInput(InputStream bytes, Charset defaultEncoding) throws IOException {
    BOMInputStream input =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset encoding =
        input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : defaultEncoding;
    return new InputStreamReader(
        input,
        encoding
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith(FieldText.DECODING_ERROR_MARK));
  }

  static String peekPrefix(BufferedReader input, int maxLength) throws IOException {
    var prefix = new char[maxLength];
    input.mark(maxLength + 1);
    int length = IOUtils.read(input, prefix);
    input.reset();
    return new String(prefix, 0, length);
  }
}
