package io.regionstore.bench;

import io.regionstore.rpc.Address;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The picocli mixin that routes a benchmark's reads and writes through a gateway. */
final class GatewayArguments {
  @Option(
      names = "--gateway",
      paramLabel = "HOST:PORT",
      converter = ToAddress.class,
      description = "Read and write through this Bigtable gateway, over plaintext gRPC.")
  @Nullable Address address;

  static final class ToAddress implements ITypeConverter<Address> {
    @Override
    public Address convert(String text) {
      try {
        return Address.parse(text);
      } catch (IllegalArgumentException exception) {
        throw new TypeConversionException(exception.getMessage());
      }
    }
  }
}
