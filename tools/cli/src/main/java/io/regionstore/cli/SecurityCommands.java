package io.regionstore.cli;

import io.regionstore.commandsupport.ClientArguments;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.options.ParsingConverter;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.PemFile;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.AuthorityReplacement;
import io.regionstore.security.Grant;
import io.regionstore.security.Policies;
import io.regionstore.security.Policy;
import io.regionstore.security.PolicyChange;
import io.regionstore.security.PolicyClient;
import io.regionstore.security.Right;
import io.regionstore.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "security",
    description = "Create a cluster's certificates, and manage the rights of its clients.",
    footerHeading = "%nExample:%n",
    footer = {
      "  regionstore security init --host db1.example.com --host db2.example.com",
      "  regionstore security issue-client dashboard",
      "  regionstore security grant dashboard vehicles read"
    },
    subcommands = {
      SecurityCommands.Init.class,
      SecurityCommands.IssueServer.class,
      SecurityCommands.IssueClient.class,
      SecurityCommands.ReplaceAuthorities.class,
      SecurityCommands.GrantRights.class,
      SecurityCommands.RevokeRights.class,
      SecurityCommands.ListRights.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class SecurityCommands {
  private SecurityCommands() {}

  /** A command that works on files, and needs no running cluster. */
  @Command(footerHeading = "%nExample:%n")
  abstract static class DirectoryCommand implements Callable<Integer> {
    @Mixin private OutputArguments output;

    @Option(
        names = "--directory",
        paramLabel = "DIRECTORY",
        description =
            "Holds the authorities and the issued credentials. Default: ./regionstore-data/security,"
                + " that of the default local cluster.")
    private Path directory = Path.of("regionstore-data", "security");

    /** Returns the directories of the new credentials. */
    abstract List<Path> issueCredentials(SecurityDirectory securityDirectory) throws IOException;

    @Override
    public final Integer call() throws IOException {
      output.printTable(
          issueCredentials(new SecurityDirectory(directory)).stream()
              .map(CredentialResult::read)
              .toList());
      return ExitCode.OK;
    }
  }

  abstract static class IssueCommand extends DirectoryCommand {
    @Option(
        names = "--valid-for",
        paramLabel = "DURATION",
        defaultValue = SecurityDirectory.DEFAULT_VALIDITY,
        converter = ParsingConverter.ToDuration.class,
        description = "The time until the certificate expires. Default: ${DEFAULT-VALUE}.")
    Duration validity;
  }

  @Command(
      name = "init",
      description =
          "Create the certificate authorities, a credential for the client 'admin', and one for each host.",
      footer = "  regionstore security init --directory ./security --host 10.0.0.1,10.0.0.2")
  static final class Init extends IssueCommand {
    @Option(
        names = "--host",
        paramLabel = "HOST",
        split = ",",
        description = "A machine, as named in its server.address. Repeatable.")
    private List<String> hosts = new ArrayList<>();

    @Override
    List<Path> issueCredentials(SecurityDirectory directory) throws IOException {
      directory.initialize(hosts, validity);
      return Stream.concat(
              Stream.of(directory.getClientDirectory(Policies.INITIAL_ADMIN_NAME)),
              hosts.stream().map(directory::getServerDirectory))
          .toList();
    }
  }

  @Command(
      name = "issue-server",
      description = "Issue or renew the credential of the server processes on one machine.",
      footer = "  regionstore security issue-server db3.example.com 10.0.0.3")
  static final class IssueServer extends IssueCommand {
    @Parameters(
        arity = "1..*",
        paramLabel = "HOST",
        description = "The machine's names and addresses.")
    private List<String> hosts;

    @Override
    List<Path> issueCredentials(SecurityDirectory directory) throws IOException {
      return List.of(directory.issueServer(hosts, validity));
    }
  }

  @Command(
      name = "issue-client",
      description = "Issue or renew a client's credential. Rights belong to the name; see 'grant'.",
      footer = "  regionstore security issue-client dashboard --valid-for 90d")
  static final class IssueClient extends IssueCommand {
    @Parameters(paramLabel = "CLIENT", description = "The client's name.")
    private String clientName;

    @Override
    List<Path> issueCredentials(SecurityDirectory directory) throws IOException {
      return List.of(directory.issueClient(clientName, validity));
    }
  }

  @Command(
      name = "replace-authorities",
      description = {
        "Run one step of replacing both authorities while the cluster serves.",
        "After each step, copy every listed credential to its machine or client."
      },
      footer = "  regionstore security replace-authorities prepare")
  static final class ReplaceAuthorities extends DirectoryCommand {
    enum Step {
      PREPARE,
      SWITCH,
      FINISH;

      @Override
      public String toString() {
        return name().toLowerCase(Locale.ROOT);
      }
    }

    @Parameters(
        paramLabel = "STEP",
        description =
            "prepare trusts new authorities too, switch lets them issue every credential, and finish removes the old ones.")
    private Step step;

    @Override
    List<Path> issueCredentials(SecurityDirectory directory) throws IOException {
      var replacement = new AuthorityReplacement(directory);
      return switch (step) {
        case PREPARE -> replacement.prepareReplacement();
        case SWITCH -> replacement.switchAuthorities();
        case FINISH -> replacement.finishReplacement();
      };
    }
  }

  /** A command that needs a running cluster, and the admin right on all tables. */
  @Command(footerHeading = "%nExample:%n")
  abstract static class PolicyCommand implements Runnable {
    @Mixin private OutputArguments output;
    @Mixin private ClientArguments connection;

    /** Returns the grants to print. */
    abstract Stream<Grant> execute(PolicyClient client);

    @Override
    public final void run() {
      Credential credential = connection.loadCredential();
      if (credential == null) {
        throw new StoreException(
            ErrorCode.UNAUTHENTICATED,
            "rights exist only with TLS: give --credential or set REGIONSTORE_CREDENTIAL");
      }
      try (var client = new PolicyClient(connection.getSeeds(), credential)) {
        output.printTable(execute(client).map(GrantResult::fromGrant).toList());
      }
    }
  }

  /** Changes one client's rights, and prints those that it has afterwards. */
  abstract static class ChangeCommand extends PolicyCommand {
    @Parameters(index = "0", paramLabel = "CLIENT", description = "The client's name.")
    String clientName;

    abstract PolicyChange createChange();

    @Override
    final Stream<Grant> execute(PolicyClient client) {
      Policy policy = client.changePolicy(createChange());
      return policy.getGrantsList().stream()
          .filter(grant -> grant.getClientName().equals(clientName));
    }
  }

  @Command(
      name = "grant",
      description = "Give a client rights on a table.",
      footer = "  regionstore security grant ingest vehicles read write")
  static final class GrantRights extends ChangeCommand {
    @Parameters(
        index = "1",
        paramLabel = "TABLE",
        description = "A table's name, or '*' for all tables.")
    private String tableName;

    @Parameters(
        index = "2..*",
        arity = "1..*",
        paramLabel = "RIGHT",
        converter = ToRight.class,
        description = "read, write, or admin, which includes both.")
    private List<Right> rights;

    @Override
    PolicyChange createChange() {
      var change = PolicyChange.newBuilder();
      rights.forEach(
          right -> change.addAdditions(Policies.createGrant(clientName, tableName, right)));
      return change.build();
    }
  }

  @Command(
      name = "revoke",
      description = "Remove grants of a client. This also applies to its open connections.",
      footer = {
        "  regionstore security revoke ingest vehicles write",
        "  regionstore security revoke ingest"
      })
  static final class RevokeRights extends ChangeCommand {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "TABLE",
        description = "The table, as in the grant. Default: every grant of the client.")
    private String tableName = "";

    @Parameters(
        index = "2",
        arity = "0..1",
        paramLabel = "RIGHT",
        converter = ToRight.class,
        description = "read, write or admin. Default: all three.")
    private Right right = Right.RIGHT_UNSPECIFIED;

    @Override
    PolicyChange createChange() {
      return PolicyChange.newBuilder()
          .addRemovals(Policies.createGrant(clientName, tableName, right))
          .build();
    }
  }

  @Command(
      name = "rights",
      description = "List every grant.",
      footer = "  regionstore security rights")
  static final class ListRights extends PolicyCommand {
    @Override
    Stream<Grant> execute(PolicyClient client) {
      return client.getPolicy().getGrantsList().stream();
    }
  }

  static final class ToRight extends ParsingConverter<Right> {
    ToRight() {
      super(Policies::parseRight);
    }
  }

  record CredentialResult(String credential, String expires) {
    static CredentialResult read(Path directory) {
      return new CredentialResult(
          directory.toString(),
          PemFile.readCertificates(directory.resolve(Credential.IDENTITY_FILE_NAME))
              .getFirst()
              .getNotAfter()
              .toInstant()
              .toString());
    }
  }

  record GrantResult(String client, String table, String right) {
    static GrantResult fromGrant(Grant grant) {
      return new GrantResult(
          grant.getClientName(), grant.getTableName(), Policies.formatRight(grant.getRight()));
    }
  }
}
