package io.regionstore.metadata;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.RegionLocation;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The form in which locations travel to region servers. The master encodes a block once, however
 * many servers receive it. A block is a zlib stream of a {@link ClusterMapUpdate} that has only
 * locations.
 */
public final class LocationBlocks {
  private LocationBlocks() {}

  /** Returns {@code update} with its locations moved into one further block. */
  public static ClusterMapUpdate packLocations(ClusterMapUpdate update) {
    if (update.getLocationsCount() == 0) {
      return update;
    }
    ByteString.Output block = ByteString.newOutput();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream output = new DeflaterOutputStream(block, deflater)) {
      ClusterMapUpdate.newBuilder()
          .addAllLocations(update.getLocationsList())
          .build()
          .writeTo(output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return update.toBuilder().clearLocations().addLocationBlocks(block.toByteString()).build();
  }

  static List<RegionLocation> unpackLocations(ByteString block) {
    try (InputStream input = new InflaterInputStream(block.newInput())) {
      return ClusterMapUpdate.parseFrom(input).getLocationsList();
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "a location block of %d bytes is malformed".formatted(block.size()), exception);
    }
  }
}
