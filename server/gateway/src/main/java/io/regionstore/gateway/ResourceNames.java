package io.regionstore.gateway;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Maps Bigtable's resource names to table names. Every project and instance is the one cluster. */
final class ResourceNames {
  private static final Pattern INSTANCE =
      Pattern.compile("projects/[^/]{1,256}/instances/[^/]{1,256}");
  private static final Pattern TABLE =
      Pattern.compile(INSTANCE.pattern() + "/tables/([^/]{1,128})");

  private ResourceNames() {}

  static String parseTableName(String resourceName) {
    Matcher matcher = TABLE.matcher(resourceName);
    if (!matcher.matches()) {
      throw Statuses.createInvalidArgument(
          "expected projects/PROJECT/instances/INSTANCE/tables/TABLE, got '%.200s'"
              .formatted(resourceName));
    }
    return matcher.group(1);
  }

  static void checkInstanceName(String resourceName) {
    if (!INSTANCE.matcher(resourceName).matches()) {
      throw Statuses.createInvalidArgument(
          "expected projects/PROJECT/instances/INSTANCE, got '%.200s'".formatted(resourceName));
    }
  }

  static String formatTableName(String instanceName, String tableName) {
    return instanceName + "/tables/" + tableName;
  }
}
