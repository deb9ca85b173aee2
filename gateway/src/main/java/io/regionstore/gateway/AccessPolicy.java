package io.regionstore.gateway;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.List;

/** Decides whether a caller may make a call. It runs on the event loop, and must not block. */
interface AccessPolicy {
  /** The policy of a cluster without authentication. */
  AccessPolicy ALLOW_ALL = _ -> Status.OK;

  /** What a call does to a table. */
  enum Right {
    READ,
    WRITE,
    ADMIN
  }

  /**
   * One call.
   *
   * @param connection holds the peer's address and any TLS session
   * @param rights all that the call needs
   * @param tableName empty if the call concerns no single table
   */
  record AccessRequest(
      Attributes connection, Metadata headers, List<Right> rights, String tableName) {}

  /** Returns {@code OK}, or the status with which the call ends. */
  Status checkAccess(AccessRequest request);
}
