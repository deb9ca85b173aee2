package io.regionstore.region.core;

import io.regionstore.fileservice.ContentScanner;
import io.regionstore.log.SegmentScanner;
import io.regionstore.storage.file.ChecksumScanner;

/** Accepts store files and log segments, because a file server does not store a replica's kind. */
public final class ReplicaScanner implements ContentScanner {
  private final ChecksumScanner storeFileScanner = new ChecksumScanner();
  private final SegmentScanner segmentScanner = new SegmentScanner();

  @Override
  public void addBytes(byte[] bytes) {
    storeFileScanner.addBytes(bytes);
    segmentScanner.addBytes(bytes);
  }

  @Override
  public boolean isValid() {
    return storeFileScanner.isValid() || segmentScanner.isValid();
  }
}
