package io.regionstore.gateway;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Maps Bigtable's resource names to table names. Every project and instance is the one cluster. */
final class ResourceNames {
  private static final Pattern TABLE =
      Pattern.compile("projects/[^/]+/instances/[^/]+/tables/([^/]{1,128})");

  private ResourceNames() {}

  static String parseTableName(String resourceName) {
    Statuses.checkSupported(
        !resourceName.isEmpty(), "a request without a table name, as for a view,");
    Matcher matcher = TABLE.matcher(resourceName);
    if (!matcher.matches()) {
      throw Statuses.createInvalidArgument(
          "expected projects/PROJECT/instances/INSTANCE/tables/TABLE, got '%.200s'"
              .formatted(resourceName));
    }
    return matcher.group(1);
  }

  static String formatTableName(String instanceName, String tableName) {
    return instanceName + "/tables/" + tableName;
  }
}
