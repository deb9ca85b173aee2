package io.regionstore.gateway;

import static java.util.Objects.requireNonNull;

import com.google.bigtable.admin.v2.CheckConsistencyRequest;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.GenerateConsistencyTokenRequest;
import com.google.bigtable.admin.v2.GetTableRequest;
import com.google.bigtable.admin.v2.ListTablesRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.PingAndWarmRequest;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.SampleRowKeysRequest;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.regionstore.security.AccessControl;
import io.regionstore.security.Caller;
import io.regionstore.security.ClientRights;
import io.regionstore.security.Right;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Checks every request against the rights of its connection's certificate before a service sees it.
 * The services then call the cluster with the gateway's own server credential. A request without a
 * rule here requires the admin right on all tables.
 */
final class AccessInterceptor extends ServerTransportFilter implements ServerInterceptor {
  private static final Attributes.Key<Caller> CONNECTION_CALLER = Attributes.Key.create("caller");
  private static final Context.Key<Caller> CURRENT_CALLER = Context.key("caller");

  private final AccessControl accessControl;

  AccessInterceptor(AccessControl accessControl) {
    this.accessControl = accessControl;
  }

  /** Returns the rights of the call whose handler is running. */
  static ClientRights getCurrentRights() {
    Caller caller = CURRENT_CALLER.get();
    return caller == null ? ClientRights.UNRESTRICTED : caller.getRights();
  }

  /** Returns the name of the authenticated client of {@code call}, or an empty string. */
  static String getClientName(ServerCall<?, ?> call) {
    return call.getAttributes().get(CONNECTION_CALLER) instanceof Caller.Client client
        ? client.name()
        : "";
  }

  /** Identifies the peer once per connection, after its handshake. */
  @Override
  public Attributes transportReady(Attributes connection) {
    SSLSession session = requireNonNull(connection.get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    try {
      Caller caller =
          accessControl.identifyCaller((X509Certificate) session.getPeerCertificates()[0]);
      return connection.toBuilder().set(CONNECTION_CALLER, caller).build();
    } catch (SSLPeerUnverifiedException impossible) {
      throw new IllegalStateException("the handshake required no client certificate", impossible);
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Caller caller = requireNonNull(call.getAttributes().get(CONNECTION_CALLER));
    var _ = caller.getRights(); // Denies a client without rights before its request is parsed.
    return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(
            Context.current().withValue(CURRENT_CALLER, caller), call, headers, next)) {
      @Override
      public void onMessage(Q request) {
        checkRequest(caller.getRights(), request); // RejectionInterceptor reports a denial.
        super.onMessage(request);
      }
    };
  }

  private static void checkRequest(ClientRights rights, Object message) {
    switch (message) {
      case ReadRowsRequest request -> checkRights(rights, request.getTableName(), Right.READ);
      case SampleRowKeysRequest request -> checkRights(rights, request.getTableName());
      case MutateRowRequest request -> checkRights(rights, request.getTableName(), Right.WRITE);
      case MutateRowsRequest request -> checkRights(rights, request.getTableName(), Right.WRITE);
      case CheckAndMutateRowRequest request ->
          checkRights(rights, request.getTableName(), Right.READ, Right.WRITE);
      case ReadModifyWriteRowRequest request ->
          checkRights(rights, request.getTableName(), Right.READ, Right.WRITE);
      case GetTableRequest request -> checkRights(rights, request.getName());
      case GenerateConsistencyTokenRequest request -> checkRights(rights, request.getName());
      case CheckConsistencyRequest request -> checkRights(rights, request.getName());
      case ModifyColumnFamiliesRequest request ->
          checkRights(rights, request.getName(), Right.ADMIN);
      case DropRowRangeRequest request -> checkRights(rights, request.getName(), Right.ADMIN);
      case DeleteTableRequest request -> checkRights(rights, request.getName(), Right.ADMIN);
      case CreateTableRequest request -> rights.checkRight(Right.ADMIN, request.getTableId());
      case ListTablesRequest _, PingAndWarmRequest _ -> {} // TableAdminService filters the list.
      default -> rights.checkRight(Right.ADMIN, ClientRights.ALL_TABLES);
    }
  }

  /** With no {@code requiredRights}, any right on the table suffices. */
  private static void checkRights(
      ClientRights rights, String resourceName, Right... requiredRights) {
    String tableName = ResourceNames.parseTableName(resourceName);
    rights.checkVisible(tableName);
    for (Right right : requiredRights) {
      rights.checkRight(right, tableName);
    }
  }
}
