package io.regionstore.security;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.coordination.StoredMessages;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The rules of a {@link Policy}: its initial value, its changes and its stored form. */
public final class Policies {
  /** The client that has every right in a new cluster. */
  public static final String INITIAL_ADMIN_NAME = "admin";

  private static final int FORMAT_VERSION = 1;
  private static final Pattern CLIENT_NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.@-]{0,63}");
  private static final Pattern TABLE_NAME = Pattern.compile("\\*|[A-Za-z0-9_.-]{1,128}");
  private static final Comparator<Grant> GRANT_ORDER =
      Comparator.comparing(Grant::getClientName)
          .thenComparing(Grant::getTableName)
          .thenComparingInt(Grant::getRightValue);

  /** The policy while none is stored. */
  static final Policy INITIAL =
      createPolicy(
          Stream.of(createGrant(INITIAL_ADMIN_NAME, ClientRights.ALL_TABLES, Right.ADMIN)));

  private Policies() {}

  public static Grant createGrant(String clientName, String tableName, Right right) {
    return Grant.newBuilder()
        .setClientName(clientName)
        .setTableName(tableName)
        .setRight(right)
        .build();
  }

  /**
   * Parses {@code read}, {@code write} or {@code admin}, or throws {@link
   * IllegalArgumentException}.
   */
  public static Right parseRight(String text) {
    return Stream.of(Right.READ, Right.WRITE, Right.ADMIN)
        .filter(right -> formatRight(right).equals(text))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException("expected read, write or admin, got '" + text + "'"));
  }

  public static String formatRight(Right right) {
    return right.name().toLowerCase(Locale.ROOT);
  }

  static void checkClientName(String name) {
    checkArgument(
        CLIENT_NAME.matcher(name).matches(),
        "invalid client name '%s': expected 1 to 64 letters, digits or _ . @ -, starting with a letter, digit or _"
            .formatted(name));
  }

  /**
   * Returns the changed policy. Throws {@code INVALID_ARGUMENT} for a malformed addition, and
   * {@code NOT_FOUND} for a removal that matches nothing, so that a typing error cannot pass for a
   * revocation.
   */
  static Policy applyChange(Policy policy, PolicyChange change) {
    var grants = new ArrayList<>(policy.getGrantsList());
    for (Grant removal : change.getRemovalsList()) {
      if (!grants.removeIf(grant -> matchesRemoval(grant, removal))) {
        throw new StoreException(
            ErrorCode.NOT_FOUND,
            "client '%s' has no such grant; 'regionstore security rights' lists the grants"
                .formatted(removal.getClientName()));
      }
    }
    for (Grant addition : change.getAdditionsList()) {
      checkClientName(addition.getClientName());
      checkArgument(
          TABLE_NAME.matcher(addition.getTableName()).matches(),
          "invalid table '%s': expected a table name, or * for all tables"
              .formatted(addition.getTableName()));
      checkArgument(
          addition.getRight() != Right.RIGHT_UNSPECIFIED
              && addition.getRight() != Right.UNRECOGNIZED,
          "invalid right number " + addition.getRightValue());
      grants.add(addition);
    }
    return createPolicy(grants.stream());
  }

  static Policy intersectPolicies(Policy first, Policy second) {
    return createPolicy(
        first.getGrantsList().stream().filter(Set.copyOf(second.getGrantsList())::contains));
  }

  /** Parses a stored policy, or throws {@code CORRUPTED}. */
  static Policy decodePolicy(byte[] value) {
    return StoredMessages.parseVersioned(
        Policy.parser(), value, "the stored policy", Policy::getFormatVersion, FORMAT_VERSION);
  }

  private static boolean matchesRemoval(Grant grant, Grant removal) {
    return grant.getClientName().equals(removal.getClientName())
        && (removal.getTableName().isEmpty() || grant.getTableName().equals(removal.getTableName()))
        && (removal.getRight() == Right.RIGHT_UNSPECIFIED
            || grant.getRight() == removal.getRight());
  }

  private static Policy createPolicy(Stream<Grant> grants) {
    return Policy.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .addAllGrants(grants.distinct().sorted(GRANT_ORDER).toList())
        .build();
  }
}
