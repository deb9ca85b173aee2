package io.regionstore.bench.local;

import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Drops all packets of some processes, by nftables rules in a private network namespace.
 *
 * <p>All processes have the same address, so their sockets are identified by their ports. The
 * sockets that they open later are identified by a {@link ControlGroup}.
 */
final class PacketFilter {
  private static final String TABLE = "inet regionstore";

  /** A line of {@code ss}: the state, two queue lengths, and the local and the peer's address. */
  private static final Pattern SOCKET =
      Pattern.compile("\\S+ +\\d+ +\\d+ +\\S+:(\\d+) +\\S+:(\\d+|\\*) ");

  private final List<String> statements = new ArrayList<>();

  /**
   * Lists the sockets of {@code pids}, which are already in {@code controlGroup}, if there is one.
   */
  PacketFilter(List<Long> pids, @Nullable ControlGroup controlGroup) throws IOException {
    var listeningPorts = new ArrayList<String>();
    var portPairs = new ArrayList<String>();
    for (String line :
        Commands.runCommand(List.of("ss", "--tcp", "--all", "--numeric", "--processes"))) {
      Matcher socket = SOCKET.matcher(line);
      if (socket.lookingAt() && pids.stream().anyMatch(pid -> line.contains("pid=" + pid + ","))) {
        if (socket.group(2).equals("*")) {
          listeningPorts.add(socket.group(1));
        } else {
          portPairs.add(socket.group(1) + " . " + socket.group(2));
        }
      }
    }
    statements.add("add table " + TABLE);
    for (String hook : List.of("input", "output")) {
      statements.add(
          "add chain %s %s { type filter hook %s priority 0; }".formatted(TABLE, hook, hook));
    }
    // A drop in the input hook is invisible to the sender, as a loss in a network is.
    addDropRule("input", "tcp sport { %s }".formatted(String.join(", ", listeningPorts)));
    addDropRule("input", "tcp dport { %s }".formatted(String.join(", ", listeningPorts)));
    addDropRule("input", "tcp sport . tcp dport { %s }".formatted(String.join(", ", portPairs)));
    addDropRule("input", "tcp dport . tcp sport { %s }".formatted(String.join(", ", portPairs)));
    if (controlGroup != null) {
      addDropRule("input", controlGroup.formatSocketMatch());
      addDropRule("output", controlGroup.formatSocketMatch());
    }
  }

  /**
   * Brings up the loopback interface. Throws unless the network namespace is new, as it is while no
   * interface is up, so the rules never reach a namespace that other programs use.
   */
  static void initializeNamespace() throws IOException {
    StoreException.checkArgument(
        Commands.runCommand(List.of("ip", "-oneline", "link", "show", "up")).isEmpty(),
        "this scenario drops packets, and needs a new network namespace: prefix the command with 'unshare --map-root-user --net'");
    Commands.runCommand(List.of("ip", "link", "set", "lo", "up"));
    Commands.runCommand(List.of("nft", "list", "tables")); // Fails early without nftables.
  }

  void startDropping() throws IOException {
    Commands.runCommand(List.of("nft", String.join("; ", statements)));
  }

  void stopDropping() throws IOException {
    Commands.runCommand(List.of("nft", "delete table " + TABLE));
  }

  private void addDropRule(String chain, String match) {
    statements.add("add rule %s %s %s counter drop".formatted(TABLE, chain, match));
  }
}
