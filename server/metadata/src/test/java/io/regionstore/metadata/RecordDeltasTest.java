package io.regionstore.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionVersion;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordDeltasTest {
  private static final RegionRecord BASE = createRecord(1, "1 2 2 3");

  @ParameterizedTest
  @CsvSource({
    "1 2 2 3 4, 1",
    "1 5 3, 1",
    "1 2 3, 0",
    "1 2 2 2 3, 1",
    "1 2 2 3, 0",
    "6 7, 2",
    "3, 0"
  })
  void sendsOnlyTheChangedFiles(String fileIds, int expectedSentCount) {
    CommitRequest request = createRequest(fileIds);

    CommitRequest delta = RecordDeltas.omitKeptFiles(request, List.of(BASE));

    assertThat(delta.getReplacements(0).getFilesCount()).isEqualTo(expectedSentCount);
    assertThat(RecordDeltas.restoreKeptFiles(delta, _ -> BASE)).isEqualTo(request);
  }

  @Test
  void takesNoFileFromAnotherVersion() {
    CommitRequest delta = RecordDeltas.omitKeptFiles(createRequest("1 2 2 3 4"), List.of(BASE));

    CommitRequest request = RecordDeltas.restoreKeptFiles(delta, _ -> createRecord(2, "8"));

    assertThat(request.getReplacementsList()).isEqualTo(delta.getReplacementsList());
  }

  @Test
  void rejectsKeptFilesThatNoExpectedRecordHas() {
    CommitRequest delta = RecordDeltas.omitKeptFiles(createRequest("1 2 2 3 4"), List.of(BASE));

    assertThatThrownBy(() -> RecordDeltas.restoreKeptFiles(delta, _ -> createRecord(1, "1")))
        .hasMessageEndingWith("has only 1 files");
    assertThatThrownBy(
            () ->
                RecordDeltas.restoreKeptFiles(delta.toBuilder().clearExpected().build(), _ -> BASE))
        .hasMessageEndingWith("has no expected record");
  }

  private static CommitRequest createRequest(String fileIds) {
    return CommitRequest.newBuilder()
        .addExpected(RegionVersion.newBuilder().setRegionId(9).setVersion(1))
        .addReplacements(createRecord(2, fileIds))
        .build();
  }

  private static RegionRecord createRecord(long version, String fileIds) {
    return RegionRecord.newBuilder()
        .setRegionId(9)
        .setVersion(version)
        .addAllFiles(
            Pattern.compile(" ")
                .splitAsStream(fileIds)
                .map(id -> FileReference.newBuilder().setFileId(Long.parseLong(id)).build())
                .toList())
        .build();
  }
}
