package io.regionstore.cli;

import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.protocol.ByteText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "region",
    description = "List, split, merge and move regions.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore region list vehicles",
    subcommands = {
      RegionCommands.ListRegions.class,
      RegionCommands.Split.class,
      RegionCommands.Merge.class,
      RegionCommands.Move.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RegionCommands {
  private RegionCommands() {}

  @Command(
      name = "list",
      description = "List a table's regions in key order, from one snapshot of the metadata.",
      footer = "  regionstore region list vehicles --format json")
  static final class ListRegions extends ClientCommand.ForTable {
    @Override
    void execute(RegionStoreClient client) {
      output.printTable(
          client.getAdmin().listRegions(tableName).stream().map(RegionResult::fromInfo).toList());
    }
  }

  @Command(
      name = "split",
      description = "Split the region that holds a key, and wait until both daughters serve.",
      footer = "  regionstore region split vehicles --key van-5")
  static final class Split extends ClientCommand.ForTable {
    @Option(
        names = "--key",
        required = true,
        paramLabel = "KEY",
        description = "The start key of the upper daughter.")
    private String splitKey;

    @Override
    void execute(RegionStoreClient client) {
      client.getAdmin().splitRegion(tableName, ByteText.parse(splitKey));
    }
  }

  @Command(
      name = "merge",
      description = "Merge two adjacent regions, and wait until the merged region serves.",
      footer = "  regionstore region merge 42 43")
  static final class Merge extends ClientCommand {
    @Parameters(index = "0", paramLabel = "ID", description = "A region's id, from 'region list'.")
    private long firstRegionId;

    @Parameters(
        index = "1",
        paramLabel = "ADJACENT_ID",
        description = "The id of the region before or after it.")
    private long secondRegionId;

    @Override
    void execute(RegionStoreClient client) {
      client.getAdmin().mergeRegions(firstRegionId, secondRegionId);
    }
  }

  @Command(
      name = "move",
      description = "Move a region to another region server, and wait until it serves there.",
      footer = "  regionstore region move 42 --to region-server-2")
  static final class Move extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "The region's id, from 'region list'.")
    private long regionId;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "SERVER",
        description = "The name of the region server.")
    private String serverName;

    @Override
    void execute(RegionStoreClient client) {
      client.getAdmin().moveRegion(regionId, serverName);
    }
  }

  record RegionResult(
      long id,
      String startKey,
      String endKey,
      String server,
      String state,
      long sizeBytes,
      int fileCount,
      int referenceCount) {
    static RegionResult fromInfo(RegionInfo region) {
      return new RegionResult(
          region.id(),
          ByteText.format(region.startKey()),
          ByteText.format(region.endKey()),
          region.serverName(),
          region.state(),
          region.sizeBytes(),
          region.fileCount(),
          region.referenceCount());
    }
  }
}
