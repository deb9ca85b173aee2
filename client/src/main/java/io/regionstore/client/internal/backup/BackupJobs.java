package io.regionstore.client.internal.backup;

import io.regionstore.client.BackupOptions;
import io.regionstore.client.internal.call.AdminCaller;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.protocol.BackupJobResult;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupJobStatus;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs a backup job: in this process for a directory, and in the cluster for a URI. */
public record BackupJobs(ClientContext context, AdminCaller caller) {
  public <T> CompletableFuture<T> runJob(
      Path directory,
      BackupJobSpec.Builder spec,
      BackupOptions options,
      Function<BackupJobResult, T> decoder) {
    return caller.startCall(
        admin ->
            admin
                .submitCall(
                    () ->
                        new DirectoryJob(
                            context,
                            admin,
                            directory,
                            assignJobId(spec),
                            options.progressListener()))
                .thenApply(decoder));
  }

  public <T> CompletableFuture<T> runJob(
      URI location,
      BackupJobSpec.Builder spec,
      BackupOptions options,
      Function<BackupJobResult, T> decoder) {
    return caller.startCall(
        admin -> {
          spec.setLocation(BackupMessages.encodeLocation(location));
          return admin
              .submitCall(
                  () ->
                      new ClusterJobCall(
                          context, admin, assignJobId(spec), options.progressListener()))
              .thenApply(BackupJobStatus::getResult)
              .thenApply(decoder);
        });
  }

  private BackupJobSpec assignJobId(BackupJobSpec.Builder spec) {
    return spec.setJobId(context.random.nextLong(1, Long.MAX_VALUE)).build();
  }
}
