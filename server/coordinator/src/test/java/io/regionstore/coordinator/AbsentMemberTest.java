package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorAdmin.Member;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The wait of restarted coordinators for an absent one, and each way in which it ends. */
class AbsentMemberTest extends EnsembleFixture {
  /** Longer than the timeout of 15 s that version 0.1.0 had by default. */
  private static final Duration LONG_ABSENCE = Duration.ofSeconds(18);

  @Test
  void waitsForTheOnlyMemberThatKnowsOfARollback() throws IOException {
    startRolledBackMemberWithoutMemberOne();
    assertNotServingFor(LONG_ABSENCE, 0, 2);
    assertThat(ensemble.callAdmin(CoordinatorAdmin::listMembers))
        .extracting(Member::name, Member::isReachable, Member::isServing, Member::awaitedNames)
        .containsExactly(
            tuple("member-0", true, false, List.of("member-1")),
            tuple("member-1", false, false, List.of()),
            tuple("member-2", true, false, List.of("member-1")));

    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    ensemble.waitUntilAwaiting(2);
    ensemble.stopMembers(1);
    assertRecordExists("/record");
  }

  @Test
  void servesOnceAnEmptyMemberReplacesTheAbsentOne() throws IOException {
    restartWithoutMemberOne();
    ensemble.wipeDisk(1);
    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    assertRecordExists("/record");
  }

  @Test
  void servesOnceTheAbsentMemberIsDeclaredLost() {
    restartWithoutMemberOne();
    declareLost("member-1");
    assertRecordExists("/record");
  }

  @Test
  void keepsADeclarationAcrossRestartsAndSpreadsIt() {
    restartWithoutMemberOne();
    ensemble.stopMembers(2);
    declareLost("member-1");
    declareLost("member-1");
    ensemble.stopMembers(0);
    ensemble.startMembers(0, 2);
    assertRecordExists("/record");
    assertThat(listLostNames()).containsExactly("member-1");
  }

  @Test
  void discardsTheDivergedLogOfALostMemberThatReturns() throws IOException {
    startRolledBackMemberWithoutMemberOne();
    declareLost("member-1");
    createRecord("/later");
    ensemble.stopMembers(0, 2);

    ensemble.startMembers(0, 1, 2);
    ensemble.waitUntilAllServe();
    assertThat(ensemble.getDirectory(1).resolve("zookeeper.old")).isDirectory();
    for (int index = 0; index < 3; index++) {
      assertThat(ensemble.hasRecord(index, "/later")).isTrue();
      assertThat(ensemble.hasRecord(index, "/record")).isFalse();
    }
  }

  @Test
  void admitsNoLostMemberThatStillHasItsData() throws IOException {
    // Without a pin, only the declaration excludes member 1.
    ensemble.setPinningEnabled(false);
    restartWithoutMemberOne();
    declareLost("member-1");
    ensemble.waitUntilAllServe();
    ensemble.runUnguardedMember(1, () -> assertNotServing(1));
  }

  /** Otherwise a rollback of member 2 would restore the declaration, and end a later wait. */
  @Test
  void admitsALostMemberOnlyAfterBothPeersHaveStoredItsReturn() throws IOException {
    // A pin would exclude member 1 as well.
    ensemble.setPinningEnabled(false);
    formEnsemble();
    ensemble.stopMembers(1);
    declareLost("member-1");
    createRecord("/record");
    long lostDiskEpoch = ensemble.readDiskEpochs(0).getKnownDiskEpochs(1);

    ensemble.runWithFailingDiskEpochWrites(
        0,
        () -> {
          ensemble.startMembers(1);
          ensemble.waitUntilStored(2, record -> record.getKnownDiskEpochs(1) > lostDiskEpoch);
          assertNotServing(1);
        });
    ensemble.waitUntilAllServe();
    assertThat(ensemble.hasRecord(1, "/record")).isTrue();
  }

  @Test
  void waitsAgainForALostMemberThatHasRejoined() throws IOException {
    restartWithoutMemberOne();
    declareLost("member-1");
    ensemble.wipeDisk(1);
    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    assertThat(listLostNames()).isEmpty();

    ensemble.stopMembers(0, 2, 1);
    assertMembersZeroAndTwoStartWithoutServing();
    declareLost("member-1");
    assertRecordExists("/record");
  }

  @Test
  void continuesFromTheLastIntactDiskOnlyAfterADeclaration() throws IOException {
    formEnsemble();
    createRecordWithoutMemberZero();
    ensemble.wipeDisk(0);
    assertMembersZeroAndTwoStartWithoutServing();
    declareLost("member-1");
    ensemble.waitUntilAllServe();
    assertThat(ensemble.hasRecord(0, "/record")).isTrue();
  }

  @Test
  void rejectsSecondDeclarationUntilFirstMemberHasCopiedData() throws IOException {
    replaceMemberOneWithoutMemberTwo();

    assertDeclarationFails("member-2", ErrorCode.INVALID_ARGUMENT, "may hold the only copy");

    assertThat(listLostNames()).containsExactly("member-1");
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
    assertRecordExists("/record");
    ensemble.stopMembers(2);
    declareLost("member-2");
    assertRecordExists("/record");
  }

  @Test
  void continuesFromLastDiskOnceSecondLostMemberStartsEmpty() throws IOException {
    replaceMemberOneWithoutMemberTwo();

    ensemble.wipeDisk(2);
    ensemble.startMembers(2);

    ensemble.waitUntilAllServe();
    assertThat(IntStream.range(0, 3)).allMatch(index -> ensemble.hasRecord(index, "/earlier"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void continuesAfterDeclarationDuringCopyToEmptyDisk(boolean isRestarted) throws IOException {
    formEnsemble();
    createRecord("/record");
    ensemble.stopMembers(1);
    ensemble.wipeDisk(1);
    interruptCopyToMemberOne();
    if (isRestarted) {
      ensemble.stopMembers(1);
      ensemble.startMembers(1);
    }
    assertNotServing(0, 1);

    declareLost("member-2");

    ensemble.waitUntilAllServe();
    ensemble.startMembers(2);
    assertRecovered("/record", 2);
  }

  @Test
  void keepsRetiredDataAfterDeclarationDuringCopyToLostMember() throws IOException {
    formEnsemble();
    ensemble.stopMembers(1);
    declareLost("member-1");
    createRecord("/record");
    interruptCopyToMemberOne();

    declareLost("member-2");

    ensemble.waitUntilAllServe();
    assertThat(ensemble.hasRecord(1, "/record")).isTrue();
    assertThat(ensemble.getDirectory(1).resolve("zookeeper.old/version-2/snapshot.0")).exists();
  }

  @Test
  void rejectsAnInvalidDeclaration() {
    formEnsemble();
    assertDeclarationFails("member-9", ErrorCode.NOT_FOUND, "[member-0, member-1, member-2]");
    assertDeclarationFails("member-1", ErrorCode.INVALID_ARGUMENT, "member-1 responds");
    assertThat(listLostNames()).isEmpty();

    ensemble.stopMembers(1, 2);
    declareLost(ensemble.getAddresses().get(1).toString());
    assertDeclarationFails("member-2", ErrorCode.INVALID_ARGUMENT, "[member-1] must first rejoin");
    ensemble.stopMembers(0);
    assertDeclarationFails("member-2", ErrorCode.UNAVAILABLE, "no coordinator");
  }

  /** Member 1 is declared lost and runs on an empty disk, so only member 2 has "/record". */
  private void replaceMemberOneWithoutMemberTwo() throws IOException {
    formEnsemble();
    createRecord("/earlier");
    assertRecovered("/earlier");
    createRecordWithoutMemberZero();
    ensemble.startMembers(0);
    declareLost("member-1");
    ensemble.wipeDisk(1);
    ensemble.startMembers(1);
    ensemble.waitUntilAwaiting(1, "member-2");
  }

  /** Starts member 1, and stops member 2 after the renewal of disk 1 but before its snapshot. */
  private void interruptCopyToMemberOne() {
    Path temporarySnapshot = getZooKeeperDirectory(1).resolve("new-snapshot.tmp");
    var hasCopyFailed = new AtomicBoolean();
    ensemble.setDiskHook(
        1,
        _ -> {
          if (Files.exists(temporarySnapshot)) {
            hasCopyFailed.set(true);
            throw new IOException("injected failure of " + temporarySnapshot);
          }
        });
    ensemble.startMembers(1);
    await().atMost(Duration.ofSeconds(60)).untilTrue(hasCopyFailed);
    ensemble.stopMembers(2);
    assertNotServing(0, 1);
    ensemble.setDiskHook(1, DiskHook.NONE);
  }

  /** No disk is damaged, but members 0 and 2 cannot know that. */
  private void restartWithoutMemberOne() {
    formEnsemble();
    createRecordWithoutMemberZero();
    assertMembersZeroAndTwoStartWithoutServing();
    ensemble.waitUntilAwaiting(2, "member-1");
  }

  /** Only member 1 has the record, and the other two disks are as after a stop of all three. */
  private void startRolledBackMemberWithoutMemberOne() throws IOException {
    formEnsemble();
    // The first session draws the cluster id, whose loss would make member 1's directory foreign.
    createRecord("/earlier");
    assertRecovered("/earlier");
    ensemble.stopMembers(0, 2);
    ensemble.saveDisk(2);
    // Without its guard, member 2 continues as if its disk had been copied while it ran.
    ensemble.runUnguardedMember(2, () -> createRecord("/record"));
    ensemble.stopMembers(1);
    ensemble.restoreDisk(2);
    ensemble.replaceClient();
    ensemble.startMembers(0, 2);
    ensemble.waitUntilAwaiting(2, "member-1");
  }

  private List<String> listLostNames() {
    return ensemble.callAdmin(CoordinatorAdmin::listMembers).stream()
        .filter(Member::isDeclaredLost)
        .map(Member::name)
        .toList();
  }

  private void assertDeclarationFails(String name, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(() -> declareLost(name))
        .hasMessageContaining(expectedText)
        .extracting(StoreException::getCode)
        .isEqualTo(expectedCode);
  }
}
