package io.regionstore.security;

import io.regionstore.protocol.DataMethods;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one client may do. The metadata table requires the admin right on all tables. Immutable. */
public final class ClientRights {
  /** In place of a table name: every table, present and future. */
  public static final String ALL_TABLES = "*";

  /** The rights of a server credential, and of every caller in a cluster without TLS. */
  public static final ClientRights UNRESTRICTED =
      new ClientRights("server", List.of(Policies.createGrant("server", ALL_TABLES, Right.ADMIN)));

  private final String clientName;

  /** One bit per {@link Right} number. */
  private final Map<String, Integer> masksByTableName = new HashMap<>();

  private final int allTablesMask;

  ClientRights(String clientName, List<Grant> grants) {
    this.clientName = clientName;
    for (Grant grant : grants) {
      int mask =
          switch (grant.getRight()) {
            case READ, WRITE -> getBit(grant.getRight());
            case ADMIN -> getBit(Right.READ) | getBit(Right.WRITE) | getBit(Right.ADMIN);
            case RIGHT_UNSPECIFIED, UNRECOGNIZED -> 0;
          };
      masksByTableName.merge(grant.getTableName(), mask, (left, right) -> left | right);
    }
    this.allTablesMask = masksByTableName.getOrDefault(ALL_TABLES, 0);
  }

  public boolean hasRight(Right right, String tableName) {
    return (getMask(tableName) & getBit(right)) != 0;
  }

  /** Returns whether the client has any right on the table, and so may know its schema. */
  public boolean isVisible(String tableName) {
    return getMask(tableName) != 0;
  }

  /** Throws {@code PERMISSION_DENIED} unless {@link #hasRight}. */
  public void checkRight(Right right, String tableName) {
    if (!hasRight(right, tableName)) {
      throw createDenial("lacks the " + Policies.formatRight(right) + " right on", tableName);
    }
  }

  /**
   * Throws {@code PERMISSION_DENIED} unless {@link #isVisible}, whether or not the table exists.
   */
  public void checkVisible(String tableName) {
    if (!isVisible(tableName)) {
      throw createDenial("has no right on", tableName);
    }
  }

  private int getMask(String tableName) {
    if (tableName.equals(DataMethods.METADATA_TABLE_NAME)) {
      return (allTablesMask & getBit(Right.ADMIN)) != 0 ? allTablesMask : 0;
    }
    return allTablesMask | masksByTableName.getOrDefault(tableName, 0);
  }

  private static int getBit(Right right) {
    return 1 << right.getNumber();
  }

  private StoreException createDenial(String reason, String tableName) {
    return new StoreException(
        ErrorCode.PERMISSION_DENIED,
        "permission denied: client '%s' %s %s"
            .formatted(
                clientName,
                reason,
                tableName.equals(ALL_TABLES) ? "all tables ('*')" : "table '" + tableName + "'"));
  }
}
