package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.runtime.Settings;
import io.regionstore.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterDefinitionTest {
  private static final long GIB = 1L << 30;

  private final ClusterDefinition definition =
      ClusterDefinition.EMPTY.applyOptions(
          new ClusterOptions()
              .setBasePort(1000)
              .putSetting("server.log-level", "debug")
              .setCpuList("0-3,2,8")
              .setJvmOptions(List.of("-Dname=a b\\:ü", "-XX:+AlwaysPreTouch")));

  @Test
  void survivesStorage(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("cluster.properties");
    definition.writeFile(file);
    assertThat(ClusterDefinition.readFile(file).applyOptions(new ClusterOptions()))
        .isEqualTo(definition);
  }

  @Test
  void growthKeepsExistingAddresses() {
    ClusterDefinition grown = definition.applyOptions(new ClusterOptions().setRegionServerCount(4));
    assertThat(grown.processes()).containsAll(definition.processes());
    assertThat(grown.getProcesses(Role.REGION_SERVER))
        .extracting(ProcessDefinition::port)
        .containsExactly(1004, 1006, 1008, 1033);
  }

  @Test
  void failedStartKeepsOnlyTheAddedProcessesThatMayHaveData() {
    ClusterDefinition restored =
        definition
            .applyOptions(new ClusterOptions().setRegionServerCount(6).setFileServerCount(5))
            .withLaunchOptionsOf(definition);

    assertThat(restored.getProcesses(Role.REGION_SERVER)).hasSize(3);
    assertThat(restored.getProcesses(Role.FILE_SERVER)).hasSize(5);
    assertThat(restored.applyOptions(new ClusterOptions().setRegionServerCount(9)).processes())
        .extracting(ProcessDefinition::port)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "storage.block-size, 64MiB",
    "storage.scan-page-size, 1GiB",
    "master.heartbeat-interval, 0s",
    "master.failure-timeout, 0s",
    "security.rights-refresh-interval, 0s"
  })
  void rejectsValueWithWhichAProcessCannotWork(String key, String value) {
    assertThatThrownBy(() -> definition.applyOptions(new ClusterOptions().putSetting(key, value)))
        .hasMessageContaining("invalid setting %s=%s: expected", key, value);
  }

  @Test
  void emptyValueRestoresDefault() {
    var options = new ClusterOptions().putSetting("server.log-level", "");
    assertThat(definition.applyOptions(options).settings().values()).isEmpty();
  }

  @Test
  void rejectsChangesThatWouldStrandData() {
    assertThatThrownBy(() -> definition.applyOptions(new ClusterOptions().setFileServerCount(3)))
        .hasMessageContaining("can only grow");
    assertThatThrownBy(() -> definition.applyOptions(new ClusterOptions().setBasePort(2000)))
        .hasMessageContaining("created with base port 1000");
    assertThatThrownBy(
            () ->
                definition.applyOptions(
                    new ClusterOptions().putSetting("server.data-directory", "other")))
        .hasMessageContaining("assigns the setting server.data-directory itself");
  }

  @Test
  void rejectsPortsBeyondRange() {
    assertThatThrownBy(
            () -> ClusterDefinition.EMPTY.applyOptions(new ClusterOptions().setBasePort(65_530)))
        .hasMessageContaining("ports range from 1 to 65535");
  }

  @Test
  void countsEachCpuOnce() {
    assertThat(definition.cpuList().countCpus()).isEqualTo(5);
    assertThat(new CpuList("7" + ",7".repeat(50_000)).countCpus()).isEqualTo(1);
  }

  @Test
  void regionMemoryShrinksOnlyOnSmallMachine() {
    assertThat(getRegionMemoryBytes(new ResourcePlan(2, 8 * GIB, 3))).isEqualTo(546L << 20);
    assertThat(getRegionMemoryBytes(new ResourcePlan(32, 128 * GIB, 3)))
        .isEqualTo(ResourcePlan.getRegionMemoryBytes(new Settings(Map.of())));
  }

  @Test
  void blockCacheMayGrowOnlyIntoSpareMemoryAndWithoutAnExplicitSize() {
    assertThat(getCacheGrowthFactor(128 * GIB, Map.of())).isEqualTo(4);
    assertThat(getCacheGrowthFactor(24 * GIB, Map.of())).isEqualTo(2);
    assertThat(getCacheGrowthFactor(8 * GIB, Map.of())).isEqualTo(1);
    assertThat(getCacheGrowthFactor(128 * GIB, Map.of("storage.block-cache-size", "1GiB")))
        .isEqualTo(1);
  }

  @Test
  void regionServersAreLeanAboveTwoPerCpu() {
    for (int serverCount : List.of(16, 17)) {
      var plan = new ResourcePlan(8, 128 * GIB, serverCount);
      Settings settings = plan.getDefaultSettings(Role.REGION_SERVER, new Settings(Map.of()));
      List<String> options = plan.getJvmOptions(Role.REGION_SERVER, settings);

      assertThat(settings.get(ServerSettings.WARMUP_ENABLED)).isEqualTo(serverCount == 16);
      assertThat(options.contains("-XX:+UseSerialGC")).isEqualTo(serverCount == 17);
      assertThat(settings.get(FileServiceSettings.APPEND_FORWARDING)).isEqualTo(serverCount == 17);
    }
  }

  @Test
  void leanServersTakePairsOfCpusInRotation() {
    var cpus = new CpuList("2-5,9");

    assertThat(List.of(0, 1, 2, 3))
        .map(serverIndex -> cpus.selectPair(serverIndex).text())
        .containsExactly("2,3", "4,5", "9,2", "3,4");
  }

  private static int getCacheGrowthFactor(long memoryBytes, Map<String, String> userValues) {
    return new ResourcePlan(8, memoryBytes, 3)
        .getDefaultSettings(Role.REGION_SERVER, new Settings(userValues))
        .get(StorageSettings.BLOCK_CACHE_GROWTH);
  }

  private static long getRegionMemoryBytes(ResourcePlan plan) {
    return ResourcePlan.getRegionMemoryBytes(
        plan.getDefaultSettings(Role.REGION_SERVER, new Settings(Map.of())));
  }

  @ParameterizedTest
  @CsvSource({"8, 3, 1", "8, 1, 2", "32, 3, 2", "32, 100, 1"})
  void sizesShardsFromEachServersShareOfTheCpus(
      int cpuCount, int serverCount, int expectedShardCount) {
    var plan = new ResourcePlan(cpuCount, 128L << 30, serverCount);

    assertThat(plan.selectShardCount(new Settings(Map.of()))).isEqualTo(expectedShardCount);
  }

  @Test
  void pinsNoEventLoopOfARegionServerWithSeveralShards() {
    ClusterDefinition cluster =
        ClusterDefinition.EMPTY.applyOptions(new ClusterOptions().setCpuList("0-31"));
    ProcessDefinition regionServer = cluster.getProcesses(Role.REGION_SERVER).getFirst();

    assertThat(cluster.findLoopCpu(regionServer)).isEmpty();
    assertThat(cluster.getCpus(regionServer).countCpus()).isEqualTo(32);
  }

  @Test
  void givesEachRegionServerACpuOfItsOwnIfEnoughRemain() {
    ClusterDefinition eightCpus =
        ClusterDefinition.EMPTY.applyOptions(new ClusterOptions().setCpuList("8-15"));
    ClusterDefinition sevenCpus = eightCpus.applyOptions(new ClusterOptions().setCpuList("8-14"));
    ProcessDefinition regionServer = eightCpus.getProcesses(Role.REGION_SERVER).get(1);
    ProcessDefinition fileServer = eightCpus.getProcesses(Role.FILE_SERVER).get(1);

    assertThat(eightCpus.findLoopCpu(regionServer)).contains(9);
    assertThat(eightCpus.getCpus(regionServer).text()).isEqualTo("9,11,12,13,14,15");
    assertThat(eightCpus.findLoopCpu(fileServer)).isEmpty();
    assertThat(eightCpus.getCpus(fileServer).text()).isEqualTo("11,12,13,14,15");
    assertThat(sevenCpus.findLoopCpu(regionServer)).isEmpty();
    assertThat(sevenCpus.getCpus(fileServer).countCpus()).isEqualTo(7);
  }
}
