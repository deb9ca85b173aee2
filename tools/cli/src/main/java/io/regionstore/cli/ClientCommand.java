package io.regionstore.cli;

import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.protocol.ByteText;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that talks to a running cluster, and prints its results as text or JSON. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class ClientCommand extends ConnectedCommand {
  @Mixin OutputArguments output;

  /** A command whose first parameter is a table. */
  abstract static class ForTable extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    String tableName;
  }

  /** A command whose first parameters are a table and a row key. */
  abstract static class ForRow extends ForTable {
    @Parameters(
        index = "1",
        paramLabel = "ROW",
        description = "The row key: UTF-8 text, with \\xNN for other bytes.")
    private String rowKey;

    byte[] getRowKey() {
      return ByteText.parse(rowKey);
    }
  }
}
