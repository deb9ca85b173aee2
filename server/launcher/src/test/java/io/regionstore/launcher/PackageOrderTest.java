package io.regionstore.launcher;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A package depends only on those that precede it. The root package of each list comes last. */
class PackageOrderTest {
  @Test
  void ordersMasterPackages() {
    checkOrder(
        "io.regionstore.master",
        "term",
        "store",
        "clock",
        "membership",
        "standby",
        "recovery",
        "balance",
        "gc",
        "table",
        "snapshot",
        "backup",
        "replication",
        "status");
  }

  @Test
  void ordersRegionPackages() {
    checkOrder(
        "io.regionstore.region",
        "core",
        "commit",
        "maintenance",
        "recovery",
        "transition",
        "request",
        "replication");
  }

  @Test
  void ordersClientPackages() {
    checkOrder(
        "io.regionstore.client.internal", "core", "routing", "call", "scan", "write", "backup");
  }

  private static void checkOrder(String rootPackage, String... subpackages) {
    List<String> packageNames = new ArrayList<>();
    for (String subpackage : subpackages) {
      packageNames.add(rootPackage + "." + subpackage);
    }
    packageNames.add(rootPackage);
    JavaClasses classes = new ClassFileImporter().importPackages(rootPackage);
    assertThat(classes).extracting(JavaClass::getPackageName).hasSameElementsAs(packageNames);
    for (int index = 0; index < subpackages.length; index++) {
      List<String> laterPackages = packageNames.subList(index + 1, packageNames.size());
      noClasses()
          .that()
          .resideInAPackage(packageNames.get(index))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(laterPackages.toArray(String[]::new))
          .check(classes);
    }
  }
}
