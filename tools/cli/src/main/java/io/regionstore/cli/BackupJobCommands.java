package io.regionstore.cli;

import io.regionstore.client.BackupJobInfo;
import io.regionstore.client.RegionStoreClient;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code backup} for the jobs that a cluster runs on object storage. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BackupJobCommands {
  private BackupJobCommands() {}

  @Command(
      name = "jobs",
      description = "List the running and recent jobs on object storage.",
      footer = "  regionstore backup jobs")
  static final class ListJobs extends ClientCommand {
    @Override
    void execute(RegionStoreClient client) {
      output.printTable(
          client.getAdmin().listBackupJobs().stream().map(JobResult::fromInfo).toList());
    }
  }

  /** A command whose first parameter is a job. */
  abstract static class ForJob extends ClientCommand {
    @Parameters(index = "0", paramLabel = "JOB", description = "The job's id, from `backup jobs`.")
    String jobId;
  }

  @Command(
      name = "wait",
      description = "Show a job's progress until it ends. Fails unless the job succeeds.",
      footer = "  regionstore backup wait 3f2a9c0d51e7b846")
  static final class Wait extends ForJob {
    @Override
    void execute(RegionStoreClient client) {
      BackupJobInfo job;
      try (var progress = new ByteProgress(command)) {
        job = client.getAdmin().awaitBackupJob(jobId, progress);
      }
      output.printResult(JobResult.fromInfo(job));
    }
  }

  @Command(
      name = "cancel",
      description = "End a job. A later backup reuses the files that it has copied.",
      footer = "  regionstore backup cancel 3f2a9c0d51e7b846")
  static final class Cancel extends ForJob {
    @Override
    void execute(RegionStoreClient client) {
      client.getAdmin().cancelBackupJob(jobId);
    }
  }

  record JobResult(
      String id,
      String kind,
      String location,
      String table,
      String state,
      String startedAt,
      long completedBytes,
      long totalBytes,
      long verifiedBytes,
      String error) {
    static JobResult fromInfo(BackupJobInfo job) {
      return new JobResult(
          job.id(),
          job.kind().name().toLowerCase(Locale.ROOT),
          job.location().toString(),
          job.tableName(),
          job.state().name().toLowerCase(Locale.ROOT),
          SnapshotCommands.formatTime(job.startTime()),
          job.completedBytes(),
          job.totalBytes(),
          job.verifiedBytes(),
          job.failureMessage().orElse(""));
    }
  }
}
