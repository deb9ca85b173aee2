package io.regionstore.storage.file;

import io.regionstore.protocol.FamilyTimeRange;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Estimates how the bytes of one family are distributed over cell timestamps, in fixed memory. */
public final class TimestampSampler {
  private static final int QUANTILE_COUNT = 16;
  private static final int MAX_SAMPLE_COUNT = 1024;

  private final int familyId;

  /** Equal distances between samples could match the length of a series. */
  private final SplittableRandom random = new SplittableRandom(0);

  private final long[] samples = new long[MAX_SAMPLE_COUNT];
  private int sampleCount;
  private long bytesPerSample = 1;
  private long nextSampleOffset;
  private long cellBytes;
  private long minTimestampMicros = Long.MAX_VALUE;
  private long maxTimestampMicros;

  public TimestampSampler(int familyId) {
    this.familyId = familyId;
  }

  int getFamilyId() {
    return familyId;
  }

  public void addCell(long timestampMicros, int sizeBytes) {
    minTimestampMicros = Math.min(minTimestampMicros, timestampMicros);
    maxTimestampMicros = Math.max(maxTimestampMicros, timestampMicros);
    cellBytes += sizeBytes;
    while (nextSampleOffset < cellBytes) {
      samples[sampleCount++] = timestampMicros;
      if (sampleCount == MAX_SAMPLE_COUNT) {
        halveSamples();
      }
      nextSampleOffset += random.nextLong(1, 2 * bytesPerSample);
    }
  }

  /** Requires at least one cell. */
  public FamilyTimeRange buildRange() {
    Arrays.sort(samples, 0, sampleCount);
    FamilyTimeRange.Builder range =
        FamilyTimeRange.newBuilder()
            .setFamilyId(familyId)
            .setMinTimestampMicros(minTimestampMicros)
            .setMaxTimestampMicros(maxTimestampMicros)
            .setCellBytes(cellBytes);
    for (int index = 0; index < QUANTILE_COUNT; index++) {
      range.addQuantilesMicros(samples[(2 * index + 1) * sampleCount / (2 * QUANTILE_COUNT)]);
    }
    return range.build();
  }

  private void halveSamples() {
    sampleCount /= 2;
    bytesPerSample *= 2;
    for (int index = 0; index < sampleCount; index++) {
      samples[index] = samples[2 * index + random.nextInt(2)];
    }
  }
}
