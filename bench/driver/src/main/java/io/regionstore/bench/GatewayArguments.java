package io.regionstore.bench;

import io.regionstore.options.ParsingConverter;
import io.regionstore.rpc.Address;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin that routes a benchmark's reads and writes through a gateway. */
final class GatewayArguments {
  @Option(
      names = "--gateway",
      paramLabel = "HOST:PORT",
      converter = ToAddress.class,
      description = "Read and write through this Bigtable gateway, over plaintext gRPC.")
  @Nullable Address address;

  static final class ToAddress extends ParsingConverter<Address> {
    ToAddress() {
      super(Address::parse);
    }
  }
}
