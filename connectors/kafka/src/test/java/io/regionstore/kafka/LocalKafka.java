package io.regionstore.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A broker and a distributed Connect worker, as processes that listen only on loopback. */
final class LocalKafka implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Address brokerAddress = LocalPorts.reserveAddress();
  private final Address controllerAddress = LocalPorts.reserveAddress();
  private final Address restAddress = LocalPorts.reserveAddress();
  private final HttpClient httpClient =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final Map<String, Process> processesByName = new HashMap<>();
  private final Path directory;
  private final List<String> jvmOptions;
  private final Admin admin = Admin.create(createClientProperties());

  LocalKafka(Path directory, List<String> jvmOptions) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.jvmOptions = jvmOptions;
  }

  void start() throws Exception {
    Files.writeString(
        directory.resolve("broker.properties"),
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@%2$s
        log.dirs=data
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        group.initial.rebalance.delay.ms=0
        """
            .formatted(brokerAddress, controllerAddress));
    // The short timeouts let a restarted worker replace its predecessor within seconds.
    Files.writeString(
        directory.resolve("worker.properties"),
        """
        bootstrap.servers=%s
        listeners=http://%s
        rest.advertised.host.name=127.0.0.1
        group.id=workers
        plugin.discovery=service_load
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter.schemas.enable=false
        config.storage.topic=connect-configs
        config.storage.replication.factor=1
        offset.storage.topic=connect-offsets
        offset.storage.replication.factor=1
        offset.storage.partitions=1
        status.storage.topic=connect-statuses
        status.storage.replication.factor=1
        status.storage.partitions=1
        offset.flush.interval.ms=1000
        scheduled.rebalance.max.delay.ms=0
        heartbeat.interval.ms=500
        consumer.heartbeat.interval.ms=500
        consumer.session.timeout.ms=10000
        """
            .formatted(brokerAddress, restAddress));
    Process format =
        launchProcess(
            "format",
            "kafka.tools.StorageTool",
            "format",
            "--config=broker.properties",
            "--cluster-id=" + Uuid.randomUuid());
    assertThat(format.waitFor()).as(readLog("format")).isZero();
    startBroker();
    startWorker();
  }

  void startBroker() throws IOException {
    launchProcess("broker", "kafka.Kafka", "broker.properties");
    awaitStart("broker", () -> !admin.describeCluster().nodes().get().isEmpty());
  }

  void startWorker() throws IOException {
    launchProcess("worker", "org.apache.kafka.connect.cli.ConnectDistributed", "worker.properties");
    awaitStart("worker", () -> sendRequest("GET", "health", "").statusCode() == 200);
  }

  /** Sends SIGKILL to the process {@code name}, which is broker or worker, and awaits its exit. */
  void killProcess(String name) {
    processesByName.get(name).destroyForcibly().onExit().join();
  }

  Duration getCpuTime(String name) {
    return processesByName.get(name).info().totalCpuDuration().orElseThrow();
  }

  String readLog(String name) throws IOException {
    return Files.readString(directory.resolve(name + ".log"));
  }

  void createTopic(String topic, int partitionCount) throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1))).all().get();
  }

  KafkaProducer<String, String> createProducer() {
    Map<String, Object> properties = createClientProperties();
    properties.put("batch.size", 256 << 10);
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  /** Returns all records of a topic that has one partition. */
  List<ConsumerRecord<String, String>> readTopic(String topic) {
    try (var consumer =
        new KafkaConsumer<>(
            createClientProperties(), new StringDeserializer(), new StringDeserializer())) {
      var partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      var records = new ArrayList<ConsumerRecord<String, String>>();
      await()
          .pollInSameThread()
          .until(
              () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return consumer.position(partition) >= endOffset;
              });
      return records;
    }
  }

  void createConnector(String name, Map<String, String> properties) {
    // The worker rejects requests during a rebalance.
    await()
        .untilAsserted(
            () -> {
              HttpResponse<String> response =
                  sendRequest(
                      "PUT", "connectors/" + name + "/config", JSON.writeValueAsString(properties));
              assertThat(response.statusCode()).as(response.body()).isBetween(200, 201);
            });
  }

  void deleteConnector(String name) {
    await()
        .until(
            () ->
                List.of(204, 404)
                    .contains(sendRequest("DELETE", "connectors/" + name, "").statusCode()));
  }

  JsonNode getTaskStatuses(String connectorName) throws Exception {
    return JSON.readTree(sendRequest("GET", "connectors/" + connectorName + "/status", "").body())
        .path("tasks");
  }

  /** Returns the sum of a connector's committed offsets. */
  long countCommittedRecords(String connectorName) throws ExecutionException, InterruptedException {
    return admin
        .listConsumerGroupOffsets("connect-" + connectorName)
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  @Override
  public void close() {
    processesByName.keySet().forEach(this::killProcess);
    admin.close(Duration.ZERO);
    httpClient.shutdownNow();
  }

  private Map<String, Object> createClientProperties() {
    return new HashMap<>(Map.of("bootstrap.servers", brokerAddress.toString()));
  }

  private void awaitStart(String name, Callable<Boolean> isReady) {
    await()
        .failFast(() -> assertThat(processesByName.get(name).isAlive()).as(readLog(name)).isTrue())
        .ignoreExceptionsMatching(
            failure -> failure instanceof IOException || failure instanceof ExecutionException)
        .until(isReady);
  }

  private HttpResponse<String> sendRequest(String method, String path, String body)
      throws IOException, InterruptedException {
    return httpClient.send(
        HttpRequest.newBuilder(URI.create("http://" + restAddress + "/" + path))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** Unlike Kafka's scripts, this opens no JMX port. */
  private Process launchProcess(String name, String... arguments) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(name + ".log").toFile()))
            .start();
    processesByName.put(name, process);
    return process;
  }
}
