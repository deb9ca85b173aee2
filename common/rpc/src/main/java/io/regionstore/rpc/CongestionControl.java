package io.regionstore.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Replaces BBR, where that is Linux's default congestion control. BBR paces a burst at the rate of
 * the connection's recent traffic, and sends only four packets a round trip for 200 ms in every 10
 * s. Any other default is kept. See journal/network-limits.md.
 */
final class CongestionControl {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  /** The only algorithm that Linux always allows an unprivileged process to select. */
  private static final String REPLACEMENT = "reno";

  private static final boolean IS_BBR_DEFAULT = readDefaultAlgorithm().startsWith("bbr");

  private CongestionControl() {}

  static void configureChannel(Channel channel) {
    if (IS_BBR_DEFAULT && channel instanceof EpollSocketChannel) {
      channel
          .config()
          .setOption(
              new RawUnixChannelOption(
                  "TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, REPLACEMENT.length()),
              ByteBuffer.wrap(REPLACEMENT.getBytes(US_ASCII)));
    }
  }

  private static String readDefaultAlgorithm() {
    // A sysctl file must be read in one call, which Files.readString does not do for a size of 0.
    try (var reader =
        Files.newBufferedReader(Path.of("/proc/sys/net/ipv4/tcp_congestion_control"))) {
      return String.valueOf(reader.readLine());
    } catch (IOException notLinux) {
      return "";
    }
  }
}
