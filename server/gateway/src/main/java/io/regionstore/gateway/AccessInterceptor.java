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
import io.regionstore.client.AttemptGuard;
import io.regionstore.security.AccessControl;
import io.regionstore.security.Caller;
import io.regionstore.security.ClientRights;
import io.regionstore.security.Right;
import java.security.cert.X509Certificate;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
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

  /** The context of a call precedes its request, which determines the guard. */
  private static final Context.Key<AtomicReference<AttemptGuard>> CURRENT_GUARD =
      Context.key("guard");

  private final AccessControl accessControl;

  AccessInterceptor(AccessControl accessControl) {
    this.accessControl = accessControl;
  }

  /** Returns the rights of the call whose handler is running. */
  static ClientRights getCurrentRights() {
    Caller caller = CURRENT_CALLER.get();
    return caller == null ? ClientRights.UNRESTRICTED : caller.getRights();
  }

  /** Returns the guard for the operations of the call whose handler is running. */
  static AttemptGuard getCurrentGuard() {
    AtomicReference<AttemptGuard> guardHolder = CURRENT_GUARD.get();
    return guardHolder == null ? AttemptGuard.NONE : requireNonNull(guardHolder.get());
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
    var guardHolder = new AtomicReference<>(AttemptGuard.NONE);
    return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(
            Context.current().withValues(CURRENT_CALLER, caller, CURRENT_GUARD, guardHolder),
            call,
            headers,
            next)) {
      @Override
      public void onMessage(Q request) {
        var authorization = new CallAuthorization(caller, createRightsCheck(request));
        authorization.checkRights(); // RejectionInterceptor reports a denial.
        guardHolder.set(authorization);
        super.onMessage(request);
      }
    };
  }

  /** The result does not refer to {@code message}, which may be large. */
  private static Consumer<ClientRights> createRightsCheck(Object message) {
    return switch (message) {
      case ReadRowsRequest request -> createTableCheck(request.getTableName(), Right.READ);
      case SampleRowKeysRequest request -> createTableCheck(request.getTableName());
      case MutateRowRequest request -> createTableCheck(request.getTableName(), Right.WRITE);
      case MutateRowsRequest request -> createTableCheck(request.getTableName(), Right.WRITE);
      case CheckAndMutateRowRequest request ->
          createTableCheck(request.getTableName(), Right.READ, Right.WRITE);
      case ReadModifyWriteRowRequest request ->
          createTableCheck(request.getTableName(), Right.READ, Right.WRITE);
      case GetTableRequest request -> createTableCheck(request.getName());
      case GenerateConsistencyTokenRequest request -> createTableCheck(request.getName());
      case CheckConsistencyRequest request -> createTableCheck(request.getName());
      case ModifyColumnFamiliesRequest request -> createTableCheck(request.getName(), Right.ADMIN);
      case DropRowRangeRequest request -> createTableCheck(request.getName(), Right.ADMIN);
      case DeleteTableRequest request -> createTableCheck(request.getName(), Right.ADMIN);
      case CreateTableRequest request -> createAdminCheck(request.getTableId());
      case ListTablesRequest _, PingAndWarmRequest _ ->
          _ -> {}; // TableAdminService filters the list.
      default -> createAdminCheck(ClientRights.ALL_TABLES);
    };
  }

  private static Consumer<ClientRights> createAdminCheck(String tableName) {
    return rights -> rights.checkRight(Right.ADMIN, tableName);
  }

  /** With no {@code requiredRights}, any right on the table suffices. */
  private static Consumer<ClientRights> createTableCheck(
      String resourceName, Right... requiredRights) {
    String tableName = ResourceNames.parseTableName(resourceName);
    return rights -> {
      rights.checkVisible(tableName);
      for (Right right : requiredRights) {
        rights.checkRight(right, tableName);
      }
    };
  }
}
