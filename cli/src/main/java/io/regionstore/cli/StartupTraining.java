package io.regionstore.cli;

import io.regionstore.commandsupport.ResultFormats;
import io.regionstore.launcher.LocalPorts;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.NettyRuntime;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;

/**
 * The run from which the build records the JVM's ahead-of-time cache. It loads the classes that
 * most commands need, and talks only to a listener of its own. See journal/process-sizing.md.
 */
final class StartupTraining {
  private StartupTraining() {}

  public static void main(String[] arguments) {
    var discard = new PrintWriter(Writer.nullWriter());
    var address = new Address("127.0.0.1", LocalPorts.findFreeBasePort());
    try (var runtime = NettyRuntime.create("training", 1, 1)) {
      runtime.listen(address);
      for (String commandLine :
          List.of("put t r f:q=v", "scan t --format json", "table list", "get --help")) {
        String options = " --timeout 100ms --seeds " + address;
        Main.execute(discard, discard, (commandLine + options).split(" ", -1));
      }
    }
    var row =
        new ReadCommands.RowResult("r", List.of(new ReadCommands.CellResult("f", "q", 0, "")));
    discard.println(ResultFormats.formatJson(row) + ResultFormats.formatTable(List.of(row)));
    Main.execute(discard, discard, "settings");
  }
}
