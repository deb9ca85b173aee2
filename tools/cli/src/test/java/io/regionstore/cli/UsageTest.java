package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Retention;
import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Help and errors that need no cluster. */
class UsageTest {
  @TempDir Path directory;

  static Stream<String> listCommandNames() {
    return streamCommands(Main.createCommandLine())
        .map(command -> command.getCommandSpec().qualifiedName());
  }

  private static Stream<CommandLine> streamCommands(CommandLine parent) {
    return parent.getSubcommands().values().stream()
        .flatMap(command -> Stream.concat(Stream.of(command), streamCommands(command)));
  }

  @ParameterizedTest
  @MethodSource("listCommandNames")
  void everyCommandHasHelpWithExampleAndIsDocumented(String qualifiedName) {
    String name = qualifiedName.substring("regionstore ".length());
    assertThat(CommandResult.execute(name, "--help").expectSuccess())
        .containsPattern("Examples?:")
        .containsPattern("\n +" + qualifiedName);
    assertThat(Path.of("../../docs/reference/cli.md")).content().contains("`" + name);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tabel list                                    | Unmatched arguments
          table                                         | Missing required subcommand
          table create t                                | --family
          table create t --family f:versions=2          | expected max-versions=N or max-age
          table create t --family f --max-region-size 1x | a positive size
          table alter t --update-family f               | expected NAME:RULE
          put t row value                               | expected FAMILY:QUALIFIER=VALUE
          put t row q=value                             | expected FAMILY:QUALIFIER
          increment t row f:q --by one                  | --by
          get t row --format xml                        | --format
          get t row --seeds nowhere                     | expected HOST:PORT
          get t \uFFFD                                  | not valid UTF-8
          cluster start --region-servers 0              | a positive integer
          server master --config https://host/file      | got a URL with the scheme 'https'
          import t s3://bucket/file.csv                 | got a URL
          cluster status --directory hdfs:///data       | got a URL
          table list --credential file:/credential      | got a URL
          fault-test verify gs://bucket/history         | got a URL
          server janitor --config file                  | expected one of
          """)
  void wrongUsageExitsWithStatus2(String commandLine, String expectedText) {
    CommandResult.execute(commandLine).expectError(2, expectedText);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 50_000})
  void rejectsRetentionRuleWithTooManyParentheses(int depth) {
    String family = "f:" + "(".repeat(depth) + "max-versions=1" + ")".repeat(depth);
    CommandResult.execute("table create t --family", family).expectError(2, "nested deeper than 8");
  }

  @Test
  void parsesItsOwnTextOfDeepestRetentionRule() {
    Retention rule = Retention.DEFAULT;
    for (int depth = 2; depth <= 8; depth++) {
      rule = Retention.expireOnAny(rule, Retention.keepVersions(depth));
    }
    assertThat(FamilyText.parse("f:" + FamilyText.formatRetention(rule)).retention())
        .isEqualTo(rule);
  }

  @Test
  void unreachableClusterIsNamed() {
    String seed = LocalPorts.reserveAddress().toString();
    CommandResult.execute("table list --timeout 200ms --seeds " + seed).expectError(1, seed);
  }

  @Test
  void statusWithoutClusterFails() {
    CommandResult.execute("cluster status --directory", directory.toString())
        .expectError(1, "there is no cluster in " + directory);
  }

  @Test
  void startRejectsUnknownSetting() {
    CommandResult.execute(
            "cluster start --set region.flushsize=1MiB --directory", directory.toString())
        .expectError(1, "region.flushsize=1MiB", "region.flush-size");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"server.data-directory", "file-server.journal-directory", "security.credential"})
  void serverRejectsUrlInPathSetting(String key) throws IOException {
    Path file = Files.writeString(directory.resolve("server.properties"), key + "=s3://bucket/a");
    CommandResult.execute("server file-server --config", file.toString())
        .expectError(1, key, "got a URL");
  }

  @Test
  void verifyRejectsFileThatIsNotAHistory() throws IOException {
    Path file = Files.writeString(directory.resolve("vans.jsonl"), "{\"type\":\"Van\"}");
    CommandResult.execute("fault-test verify", file.toString())
        .expectError(
            1, "error: " + file + " is not a fault-test history: line 1: unknown type 'Van'");
  }

  @Test
  void serverRejectsMissingConfigurationFile() {
    CommandResult.execute("server master --config", directory.resolve("absent").toString())
        .expectError(1, "cannot read", "absent");
  }

  @Test
  void keyThatStartsLikeTheHelpOptionIsWrongUsage() {
    CommandResult.execute("put table -hX3k9 f:q=v").expectError(2, "for usage");
    CommandResult.execute("delete table -hX3k9").expectError(2, "for usage");
  }
}
