package io.regionstore.security;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.simulation.Simulation;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Who may state a caller, and who must. It writes the frames itself, as an earlier release would.
 */
@Timeout(60)
class OldGatewayTest {
  private static final long PREAMBLE = 0x52475354_00000001L;
  private static final int SET_CALLER = 905;
  private static final long CONTROL_CALL_ID = Long.MIN_VALUE;

  private final NettyRuntime server = NettyRuntime.create("server", 1, 1);
  private final Address address = LocalPorts.reserveAddress();
  private Credential serverCredential;
  private Credential clientCredential;

  @BeforeEach
  void startServer(@TempDir Path root) throws IOException {
    var directory = new SecurityDirectory(root);
    directory.initialize(List.of("127.0.0.1"), Duration.ofDays(1));
    serverCredential = Credential.load(directory.getServerDirectory("127.0.0.1"));
    clientCredential = Credential.load(root.resolve("clients/admin"));
    ProcessContext context = new Simulation(1).startProcess("server").getContext();
    var accessControl =
        new AccessControl(
            context.environment(),
            context.settings(),
            serverCredential,
            context.coordinationStore());
    server
        .getTransport()
        .serve(DataMethods.GET, _ -> completedFuture(GetResponse.getDefaultInstance()));
    server.listenWithTls(address, serverCredential, accessControl::createGuard);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void rejectsReadOfGatewayThatStatesNoCaller() throws IOException {
    assertThat(sendGet(serverCredential, /* statesCaller= */ false))
        .contains("a gateway of release 0.3.0 or earlier");
    assertThat(sendGet(serverCredential, /* statesCaller= */ true)).isEmpty();
  }

  @Test
  void rejectsClientThatStatesCaller() throws IOException {
    assertThat(sendGet(clientCredential, /* statesCaller= */ true))
        .contains("only the holder of a server credential");
  }

  /** Returns the body of the response, which is empty unless it is an error message. */
  private String sendGet(Credential credential, boolean statesCaller) throws IOException {
    try (Socket socket =
        credential
            .buildJdkContext(credential::configureClient)
            .getSocketFactory()
            .createSocket(address.host(), address.port())) {
      var input = new DataInputStream(socket.getInputStream());
      var output = new DataOutputStream(socket.getOutputStream());
      assertThat(input.readLong()).isEqualTo(PREAMBLE);
      output.writeLong(PREAMBLE);
      if (statesCaller) {
        writeRequest(
            output,
            SET_CALLER,
            CONTROL_CALL_ID,
            ByteBuffer.allocate(Long.BYTES).putLong(CallerIdentity.SELF.expiryMillis()).array());
      }
      writeRequest(output, DataMethods.GET.id(), 1, new byte[0]);
      int bodyBytes = input.readInt();
      input.skipNBytes(2 * Short.BYTES + Long.BYTES);
      return new String(input.readNBytes(bodyBytes), StandardCharsets.UTF_8);
    }
  }

  private static void writeRequest(DataOutputStream output, int methodId, long callId, byte[] body)
      throws IOException {
    output.writeInt(body.length);
    output.writeShort(1);
    output.writeShort(methodId);
    output.writeLong(callId);
    output.write(body);
  }
}
