package io.regionstore.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.regionstore.master.ClusterSnapshot;
import io.regionstore.protocol.SplitStep;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The console in headless Chromium. Without Chromium it is skipped, except in CI. */
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private static ChromeDriver browser;

  private final List<HttpEndpoint> endpoints = new ArrayList<>();
  private volatile ClusterSnapshot snapshot;

  @BeforeAll
  static void startBrowser(@TempDir Path profileDirectory) {
    Optional<File> chromium = findProgram("chromium");
    Optional<File> driver = findProgram("chromedriver");
    assumeTrue(
        System.getenv("CI") != null || (chromium.isPresent() && driver.isPresent()),
        "chromium and chromedriver must be on PATH");
    var options =
        new ChromeOptions()
            .setBinary(chromium.orElseThrow())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1400,1600",
                "--user-data-dir=" + profileDirectory);
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.orElseThrow()).build(),
            options);
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(HttpEndpoint::close);
  }

  @Test
  void zoomsFrom40000RegionsToOne() throws IOException {
    snapshot = Snapshots.createSnapshot(40_000, 600, "van-", List.of());
    openConsole(serveActiveMaster());

    waitForText("#map-detail", "40,000 regions");
    assertThat(countElements("*")).isLessThan(7_000);
    browser.findElement(By.cssSelector("#map a:nth-child(3)")).click();
    waitForText("#map-detail", "200 regions");
    browser.findElement(By.cssSelector("#map a:nth-child(2)")).click();
    waitForText("#map-detail", "1 region,");
    waitForText("#regions", "van-000401", "van-000402", "server-401", "online");
    browser.findElement(By.id("zoom-out")).click();
    waitForText("#map-detail", "40,000 regions");
  }

  @Test
  void showsKeysAsText() throws IOException {
    snapshot =
        Snapshots.createSnapshot(
            3, 1, MARKUP + "\0", List.of(Snapshots.createSplit(1, MARKUP, SplitStep.COMMITTED)));
    openConsole(serveActiveMaster());

    waitForText("#regions", MARKUP + "\\x00000001");
    waitForText("#splits", MARKUP);
    browser.executeScript("location.hash = new URLSearchParams({table: arguments[0]})", MARKUP);
    waitForText("#notice", "The table " + MARKUP + " does not exist");
    assertThat(countElements("img[src=x]")).isZero();
  }

  @Test
  void followsSplitsWithStepStallAndLineage() throws IOException {
    snapshot = Snapshots.createSnapshot(3, 1, "van-", List.of());
    openConsole(serveActiveMaster());
    waitForText("#splits", "No region has split");

    // Above 2^53, where a JavaScript number would round the daughters' ids.
    long parentId = 1L << 53;
    snapshot =
        Snapshots.createSnapshot(
            3,
            1,
            "van-",
            List.of(
                Snapshots.createSplit(parentId, "b", SplitStep.COMMITTING),
                Snapshots.createSplit(parentId / 2, "c", SplitStep.COMMITTED)));

    waitForText(
        "#splits",
        "committing",
        "12.5 ms",
        "%d › %d → %d + %d".formatted(parentId / 2, parentId, 2 * parentId, 2 * parentId + 1));
  }

  @Test
  void showsFaultsAndDebt() throws IOException {
    snapshot = Snapshots.createSnapshot(4, 0, "van-", List.of());
    openConsole(serveActiveMaster());

    waitForText("#summary", "4 not served", "3 under-replicated", "4.0 MiB", "4 references");
    waitForText("#file-servers", "file-server-1", "unreachable");
    assertThat(countElements("#map .unserved")).isEqualTo(4);
  }

  @Test
  void standbyLeadsToActiveMaster() throws IOException {
    snapshot = Snapshots.createSnapshot(1, 1, "van-", List.of());
    Address active = serveActiveMaster();

    openConsole(
        serveConsole(
            new Console(
                "master-2",
                Optional::empty,
                () -> Optional.of(new Address(active.host(), active.port() - 1)))));

    waitForText("#master", "master-1, active");
  }

  @Test
  void saysWhenPageIsOutOfDate() throws IOException {
    snapshot = Snapshots.createSnapshot(1, 1, "van-", List.of());
    openConsole(serveActiveMaster());
    waitForText("#master", "master-1");

    endpoints.removeLast().close();

    waitForText("#notice", "out of date");
  }

  private Address serveActiveMaster() throws IOException {
    return serveConsole(new Console("master-1", () -> Optional.of(snapshot), Optional::empty));
  }

  private Address serveConsole(Console console) throws IOException {
    Address address = LocalPorts.reserveAddress();
    endpoints.add(new HttpEndpoint(address, console.createRoutes(), null));
    return address;
  }

  private static void openConsole(Address address) {
    browser.get("http://" + address + "/");
  }

  private static void waitForText(String selector, String... expectedTexts) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(
                        (String)
                            browser.executeScript(
                                "return document.querySelector(arguments[0]).innerText", selector))
                    .contains(expectedTexts));
  }

  private static long countElements(String selector) {
    return (Long)
        browser.executeScript("return document.querySelectorAll(arguments[0]).length", selector);
  }

  private static Optional<File> findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
