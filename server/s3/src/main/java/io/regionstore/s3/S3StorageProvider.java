package io.regionstore.s3;

import io.regionstore.backup.BackupStorage;
import io.regionstore.backup.S3Location;
import io.regionstore.backup.StorageProvider;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Settings;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;

/** A process's client of the object store, and its threads. Neither exists before the first job. */
public final class S3StorageProvider implements StorageProvider {
  /**
   * Above the calls of all jobs that can block for long: transfers, listings and waits for locks.
   */
  private static final int MAX_THREAD_COUNT = 16;

  private final S3Configuration configuration;
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          MAX_THREAD_COUNT,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("object-store-", 0).daemon().factory());

  /** Guarded by this object's monitor. */
  private @Nullable S3Client client;

  /** Throws {@code INVALID_ARGUMENT} for an invalid setting. */
  public S3StorageProvider(Settings settings) {
    configuration = S3Configuration.fromSettings(settings);
    executor.allowCoreThreadTimeOut(true);
  }

  @Override
  public BackupStorage openStorage(S3Location location) {
    return new S3Storage(new S3Bucket(this::getClient, location), S3Lock.LEASE_TIMEOUT);
  }

  @Override
  public Executor getExecutor(Environment environment) {
    return executor;
  }

  private synchronized S3Client getClient() {
    if (client == null) {
      client = S3Clients.createClient(configuration);
    }
    return client;
  }
}
