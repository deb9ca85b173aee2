package io.regionstore.cli;

import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.options.ParsingConverter;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.LimitSubject;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.RateLimit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "limit",
    description = "Limit the requests and bytes a second of a table or a client.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore limit set --table telemetry --requests 100000 --bytes 64MiB",
    subcommands = {
      LimitCommands.ListLimits.class,
      LimitCommands.SetLimit.class,
      LimitCommands.RemoveLimit.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class LimitCommands {
  private LimitCommands() {}

  @Command(
      name = "list",
      description = "List the rate limits.",
      footer = "  regionstore limit list")
  static final class ListLimits extends ClientCommand {
    @Override
    void execute(RegionStoreClient client) {
      printLimits(
          OperatorClient.fromClient(client)
              .readFromAnyServer(OperatorMethods.GET_CONFIGURATION, Empty.getDefaultInstance()),
          output);
    }
  }

  @Command(
      name = "set",
      description = "Set a limit for the whole cluster. An omitted rate keeps its value.",
      footer = "  regionstore limit set --client dashboard --requests 5000 --bytes 20MiB")
  static final class SetLimit extends ClientCommand {
    @ArgGroup(multiplicity = "1")
    private SubjectArguments subject;

    @ArgGroup(exclusive = false, multiplicity = "1")
    private RateArguments rates;

    @Override
    void execute(RegionStoreClient client) {
      if (subject.builder.getKind() == LimitSubject.Kind.TABLE) {
        var _ = client.getAdmin().describeTable(subject.builder.getName()); // Fails if absent.
      }
      changeLimit(client, rates.builder.setSubject(subject.builder).build(), output);
    }
  }

  @Command(
      name = "remove",
      description = "Remove both rates of a table or a client.",
      footer = "  regionstore limit remove --table telemetry")
  static final class RemoveLimit extends ClientCommand {
    @ArgGroup(multiplicity = "1")
    private SubjectArguments subject;

    @Override
    void execute(RegionStoreClient client) {
      changeLimit(
          client,
          RateLimit.newBuilder()
              .setSubject(subject.builder)
              .setRequestsPerSecond(0)
              .setBytesPerSecond(0)
              .build(),
          output);
    }
  }

  static final class SubjectArguments {
    private final LimitSubject.Builder builder = LimitSubject.newBuilder();

    @Option(
        names = "--table",
        paramLabel = "TABLE",
        description = "The table, for all of its clients together.")
    void setTableName(String name) {
      builder.setKind(LimitSubject.Kind.TABLE).setName(name);
    }

    @Option(
        names = "--client",
        paramLabel = "NAME",
        description = "The name in a client certificate, for all tables together.")
    void setClientName(String name) {
      builder.setKind(LimitSubject.Kind.CLIENT).setName(name);
    }
  }

  static final class RateArguments {
    private final RateLimit.Builder builder = RateLimit.newBuilder();

    @Option(
        names = "--requests",
        paramLabel = "N",
        converter = ParsingConverter.ToCount.class,
        description = "Rows written, rows read by key, and scan pages a second.")
    void setRequestRate(int requestCount) {
      builder.setRequestsPerSecond(requestCount);
    }

    @Option(
        names = "--bytes",
        paramLabel = "SIZE",
        converter = ParsingConverter.ToSize.class,
        description = "Bytes of written and returned rows a second, such as 20MiB.")
    void setByteRate(long sizeBytes) {
      builder.setBytesPerSecond(sizeBytes);
    }
  }

  private static void changeLimit(
      RegionStoreClient client, RateLimit change, OutputArguments output) {
    printLimits(
        ConfigurationChanges.applyChange(client, OperatorMethods.CHANGE_RATE_LIMIT, change, output),
        output);
  }

  private static void printLimits(ConfigurationRecord record, OutputArguments output) {
    output.printTable(record.getRateLimitsList().stream().map(LimitResult::fromLimit).toList());
  }

  record LimitResult(
      String kind, String name, @Nullable Long requestsPerSecond, @Nullable Long bytesPerSecond) {
    static LimitResult fromLimit(RateLimit limit) {
      return new LimitResult(
          limit.getSubject().getKind().name().toLowerCase(Locale.ROOT),
          limit.getSubject().getName(),
          limit.getRequestsPerSecond() == 0 ? null : limit.getRequestsPerSecond(),
          limit.getBytesPerSecond() == 0 ? null : limit.getBytesPerSecond());
    }
  }
}
