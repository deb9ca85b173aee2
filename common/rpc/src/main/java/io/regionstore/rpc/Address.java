package io.regionstore.rpc;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a process listens, and which of its shards handles the calls. All shards of a process share
 * its port, and the text form names only the process.
 */
public record Address(String host, int port, int shardIndex) {
  private static final Pattern HOST_AND_PORT = Pattern.compile("([^\\s,]+):([0-9]{1,5})");

  /** Addresses shard 0, which every process has. */
  public Address(String host, int port) {
    this(host, port, 0);
  }

  /** Parses {@code HOST:PORT}, or throws {@link IllegalArgumentException}. */
  public static Address parse(String text) {
    Matcher matcher = HOST_AND_PORT.matcher(text.strip());
    int port = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "expected HOST:PORT with a port from 1 to 65535, got '" + text + "'");
    }
    return new Address(matcher.group(1), port);
  }

  /** Parses {@code HOST:PORT,...}. */
  public static List<Address> parseList(String text) {
    return Arrays.stream(text.split(",", -1)).map(Address::parse).toList();
  }

  public Address withShardIndex(int newShardIndex) {
    return newShardIndex == shardIndex ? this : new Address(host, port, newShardIndex);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
