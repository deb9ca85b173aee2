package io.regionstore.region.replication;

import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.region.core.Region;
import io.regionstore.region.request.ReplicaAccess;
import java.util.List;

/** A hosted region of a replica. {@code followers} cover its range, in key order. */
record RegionReplica(Region region, ReplicaAccess access, List<SegmentFollower> followers) {
  List<ReplicaSegment> listSegments() {
    return followers.stream().map(SegmentFollower::getSegment).toList();
  }
}
