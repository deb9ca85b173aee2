package io.regionstore.fileservice;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.disk.LocalDisk;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** File servers and clients in this JVM, with real sockets and disks, and a catalog in memory. */
public final class LocalFileCluster implements AutoCloseable {
  /** A client, whose methods run on its event loop through {@link #run}. */
  public record Client(Environment environment, FileServiceClient files) {
    <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> action) {
      return submitTo(environment, action);
    }

    public <T> T run(Supplier<CompletableFuture<T>> action) {
      return submit(action).join();
    }
  }

  private final Path directory;
  private final CoordinationStore store = new MemoryStore();
  private final Deque<Closeable> resources = new ArrayDeque<>();

  public LocalFileCluster(Path directory) {
    this.directory = directory;
  }

  public void startServers(int serverCount) throws IOException {
    for (int index = 0; index < serverCount; index++) {
      String name = "server-" + index;
      LocalDisk disk = LocalDisk.open(directory.resolve(name));
      resources.push(disk);
      ProcessContext context = startProcess(name);
      var server = new FileServer(context, disk);
      submitTo(context.environment(), server::start).join();
      resources.push(() -> submitTo(context.environment(), server::stop).join());
    }
  }

  public Client startClient() {
    ProcessContext context = startProcess("client");
    return new Client(context.environment(), new FileServiceClient(context));
  }

  /** Stops all servers and clients. The catalog and the disks remain. */
  public void stopProcesses() throws IOException {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @Override
  public void close() throws IOException {
    stopProcesses();
  }

  private ProcessContext startProcess(String name) {
    NettyRuntime runtime = NettyRuntime.create(name, 1, FileServer.DISK_THREAD_COUNT);
    resources.push(runtime::close);
    Address address = LocalPorts.reserveAddress();
    runtime.listen(address);
    var settings = new Settings(Map.of(FileServiceSettings.FAILURE_DOMAIN.key(), name));
    return new ProcessContext(
        name, address, settings, runtime.getEnvironment(), runtime.getTransport(), store);
  }

  private static <T> CompletableFuture<T> submitTo(
      Environment environment, Supplier<CompletableFuture<T>> action) {
    var result = new CompletableFuture<T>();
    environment.getEventLoop().execute(() -> Futures.forward(Futures.invoke(action), result));
    return result.orTimeout(2, TimeUnit.MINUTES);
  }

  /** A coordination store whose calls complete at once. */
  public static final class MemoryStore implements CoordinationStore {
    private final ConcurrentNavigableMap<String, VersionedRecord> records =
        new ConcurrentSkipListMap<>();

    @Override
    public CompletableFuture<Optional<VersionedRecord>> read(String path) {
      return completedFuture(Optional.ofNullable(records.get(path)));
    }

    @Override
    public CompletableFuture<Boolean> create(String path, byte[] value) {
      return completedFuture(records.putIfAbsent(path, new VersionedRecord(value, 0)) == null);
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(
        String path, int expectedVersion, byte[] value) {
      VersionedRecord stored = records.get(path);
      return completedFuture(
          stored != null
              && stored.version() == expectedVersion
              && records.replace(path, stored, new VersionedRecord(value, expectedVersion + 1)));
    }

    @Override
    public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
      assertThat(expectedVersion).isEqualTo(ANY_VERSION);
      return completedFuture(records.remove(path) != null);
    }

    @Override
    public CompletableFuture<List<String>> listChildren(String path) {
      return completedFuture(
          records.subMap(path + "/", path + "0").keySet().stream()
              .map(key -> key.substring(path.length() + 1).replaceFirst("/.*", ""))
              .distinct()
              .toList());
    }
  }
}
