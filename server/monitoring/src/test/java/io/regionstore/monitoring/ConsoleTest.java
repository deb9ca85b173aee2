package io.regionstore.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.protocol.HistoryInterval;
import io.regionstore.protocol.SplitReport;
import io.regionstore.protocol.SplitStep;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.runtime.LatencyHistogram;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The console in headless Chromium. Without Chromium it is skipped, except in CI. */
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private static ChromeDriver browser;

  private final List<HttpEndpoint> endpoints = new ArrayList<>();
  private final MockConsoleSource source = new MockConsoleSource();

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
    openLargeCluster();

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
    source.snapshot =
        Snapshots.createSnapshot(
            3, 1, MARKUP + "\0", List.of(Snapshots.createSplit(1, MARKUP, SplitStep.COMMITTED)));
    openConsole(serveConsole(source));

    waitForText("#regions", MARKUP + "\\x00000001");
    waitForText("#splits", MARKUP);
    browser.executeScript("location.hash = new URLSearchParams({table: arguments[0]})", MARKUP);
    waitForText("#notice", "The table " + MARKUP + " does not exist");
    assertThat(countElements("img[src=x]")).isZero();
  }

  @Test
  void followsSplitsWithStepStallAndLineage() throws IOException {
    source.snapshot = Snapshots.createSnapshot(3, 1, "van-", List.of());
    openConsole(serveConsole(source));
    waitForText("#splits", "No region has split");

    // Above 2^53, where a JavaScript number would round the daughters' ids.
    long parentId = 1L << 53;
    source.snapshot =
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
    source.snapshot = Snapshots.createSnapshot(4, 0, "van-", List.of());
    openConsole(serveConsole(source));

    waitForText("#summary", "4 not served", "3 under-replicated", "4.0 MiB", "4 references");
    waitForText("#summary", "3.1 MiB", "4 erasure-coded", "41 days");
    waitForText("#health", "Unavailable", "no server serves: 4");
    assertThat(countElements("#map .unserved")).isEqualTo(4);
  }

  @Test
  void listsDeadProcessesFirstAmong600Servers() throws IOException {
    openLargeCluster();
    waitForText("#health", "Healthy");
    source.downNames = List.of("server-599", "file-server-4", "coordinator-1", "master-2");

    waitForText("#health", "Degraded", "server-599", "file-server-4", "coordinator-1", "master-2");
    waitForText("#processes", "server-599", "down for 5 min", "of 607");
    waitForText("#roles", "region-server 599/600");
  }

  @Test
  void showsHourOfRequestsWithEvents() throws IOException {
    openLargeCluster();

    waitForText("#throughput", "writes 80K");
    waitForText("#latency", "writes 1.99 ms");
    waitForText("#rejections", "writes 7");
    waitForText("#events", "server-7 went down", "120 splits");
    waitForText("#max-heat", "2,080 rows/s"); // 13 samples in the fullest of 40 bands.
    waitForText("#hot-keys", "van-000777", "360,000");
    assertThat(countElements("#latency :is(.FAILURE, .SPLIT_STORM)")).isEqualTo(2);
    waitForText(
        "#slow-requests", "dashboard@127.0.0.1:5", "van-000179", "storage 200 ms", "of 180");
    browser.findElement(By.linkText("Slowest")).click();
    waitForText("#slow-requests tbody tr", "van-000050", "16 s", "client 15.8 s");
    browser.findElement(By.id("heat-canvas")).click();
    waitForText("#map-detail", "1,000 regions");
  }

  @Test
  void findsRegionByRowKeyAndById() throws IOException {
    openLargeCluster();
    WebElement input = browser.findElement(By.id("search-text"));

    input.sendKeys("van-012345\\xff\n");
    waitForText("#matches", "row key", "van-012345", "van-012346", "server-345");
    input.clear();
    input.sendKeys("777\n");
    waitForText("#matches tbody tr", "region id", "van-000777");
  }

  @Test
  void followsKeyThatEqualsRegionId() throws IOException {
    source.snapshot =
        Snapshots.createSnapshot(
            5, 1, "0", List.of(Snapshots.createSplit(100, "2", SplitStep.COMMITTED)));
    openConsole(serveConsole(source));
    waitForText("#splits", "committed");

    browser.findElement(By.cssSelector("#splits a")).click();

    waitForText("#matches", "row key", "0000004", "(end)");
    assertThat(countElements("#matches tbody tr")).isOne();
  }

  @Test
  void labelsFiguresOfWholeClusterBesideSelectedTable() throws IOException {
    browser.get("http://" + serveConsole(source) + "/#table=readings");

    waitForText("main", "Rows a second (cluster)", "Requests to all tables");
  }

  @Test
  void ranksTopRegionsOfAllTables() throws IOException {
    source.snapshot =
        Snapshots.addBusyTable(Snapshots.createSnapshot(20, 1, "van-", List.of()), "small");
    openConsole(serveConsole(source));

    waitForText("#regions tbody tr", "small", "5,000");
  }

  @Test
  void pagesThroughAllRegionsOfAServer() throws IOException {
    source.snapshot = Snapshots.createSnapshot(719, 1, "van-", List.of());
    browser.get("http://" + serveConsole(source) + "/#search=server-0&matchPage=71");

    waitForText("#matches", "719 of 719", "van-000718");
  }

  @Test
  void findsOnlyDescendantsOfASplitParent() throws IOException {
    ClusterStatusView.Split lastSplit = Snapshots.createSplit(1, "b", SplitStep.COMMITTED);
    SplitReport.Builder report = lastSplit.report().toBuilder();
    report.getSplitBuilder().setParentId(200);
    source.snapshot =
        Snapshots.createSnapshot(
            5,
            1,
            "van-",
            List.of(
                new ClusterStatusView.Split("server-0", report.build(), Duration.ZERO),
                Snapshots.createSplit(100, "c", SplitStep.COMMITTED)));
    browser.get("http://" + serveConsole(source) + "/#search=100");

    waitForText("#matches", "split parent", "van-000002", "van-000004");
    assertThat(countElements("#matches tbody tr")).isEqualTo(2);
    browser.executeScript("location.hash = 'search=99'");
    waitForText("#search-results", "knows no region with this id");
  }

  @Test
  void showsLatencyAboveTheLastBucketAsLowerBound() throws IOException {
    var histogram = new LatencyHistogram();
    histogram.recordNanos(Duration.ofSeconds(34).toNanos());
    HistoryInterval.Builder interval =
        Snapshots.createHistory(MockConsoleSource.NOW_MILLIS).getLast().toBuilder();
    interval
        .getWritesBuilder()
        .clearLatencyCounts()
        .addAllLatencyCounts(Arrays.stream(histogram.copyCounts()).boxed().toList());
    source.intervals = List.of(interval.build());
    openConsole(serveConsole(source));

    waitForText("#latency", "writes over 16 s");
  }

  @Test
  void filtersHistoryByTableWithoutActiveMaster() throws IOException {
    source.intervals = Snapshots.createHistory(MockConsoleSource.NOW_MILLIS);
    source.isActive = false;
    browser.get("http://" + serveConsole(source) + "/#table=readings");

    waitForText("#slow-requests", "readings", "van-000179");
    waitForText("#hot-keys", "van-000777");
    WebElement selector = browser.findElement(By.id("table"));
    assertThat(selector.isDisplayed()).isTrue();
    assertThat(selector.getDomProperty("value")).isEqualTo("readings");
  }

  @Test
  void pagesThroughSplitsOfSelectedTable() throws IOException {
    setSplitCount(25);
    openConsole(serveConsole(source));
    waitForText("#splits", "split-25", "10 of 25");

    browser.findElement(By.cssSelector("#splits [rel=next]")).click();
    waitForText("#splits", "split-15", "20 of 25");
    browser.executeScript("location.hash = 'table=other'");
    waitForText("#splits", "No region has split");
  }

  @Test
  void keepsFocusAndSelectionAcrossUpdates() throws IOException {
    setSplitCount(2);
    openConsole(serveConsole(source));
    waitForText("#splits", "split-2");
    browser.executeScript("document.querySelector('#splits a').focus()");
    setSplitCount(3);
    waitForText("#splits", "split-3");
    assertThat(browser.executeScript("return document.activeElement.innerText"))
        .isEqualTo("split-2");

    browser.executeScript("getSelection().selectAllChildren(document.activeElement)");
    setSplitCount(25);
    waitForText("#map-detail", "26 regions");
    assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo("split-2");
    browser.executeScript("getSelection().empty()");
    waitForText("#splits", "split-25");
  }

  @Test
  void distinguishesKeysWithLongPrefixAndEscapesBidiOverride() throws IOException {
    source.snapshot =
        Snapshots.createSnapshot(
            3,
            1,
            "tenant/".repeat(100),
            List.of(
                Snapshots.createSplit(
                    1, "a" + Character.toString(0x202e) + "b", SplitStep.COMMITTED)));
    openConsole(serveConsole(source));

    waitForText("#splits", "a\\xe2\\x80\\xaeb");
    waitForText("#regions", "/000001", "/000002");
    assertThat(browser.findElements(By.cssSelector("#regions bdi")))
        .isNotEmpty()
        .allMatch(key -> key.getText().length() < 40);
  }

  @Test
  void offersLinkBackFromMalformedFragment() throws IOException {
    browser.get("http://" + serveConsole(source) + "/#start=%zz");
    waitForText("#notice", "expected start to be pairs of hexadecimal digits");

    browser.findElement(By.linkText("Show the overview")).click();
    waitForText("#health", "Healthy");
  }

  @Test
  void standbyLeadsToActiveMaster() throws IOException {
    Address active = serveOtherMaster();
    source.isActive = false;

    openConsole(serveConsole(source));

    waitForUrl("http://" + active + "/");
    waitForText("#master", "active in term");
  }

  @Test
  void movesToOtherMasterWhenThisOneStops() throws IOException {
    Address next = serveOtherMaster();
    browser.get("http://" + serveConsole(source) + "/#order=size");
    waitForText("#health", "Healthy");

    endpoints.removeLast().close();

    waitForUrl("http://" + next + "/#order=size");
  }

  @Test
  void saysWhenPageIsOutOfDate() throws IOException {
    openConsole(serveConsole(source));
    waitForText("#health", "Healthy");

    endpoints.removeLast().close();

    waitForText("#health", "Out of date", " s old");
    assertThat(countElements(".stale main")).isOne();
  }

  private void openLargeCluster() throws IOException {
    source.snapshot = Snapshots.createSnapshot(40_000, 600, "van-", List.of());
    source.intervals = Snapshots.createHistory(MockConsoleSource.NOW_MILLIS);
    openConsole(serveConsole(source));
    waitForText("#map-detail", "40,000 regions");
  }

  private void setSplitCount(int splitCount) {
    source.snapshot =
        Snapshots.createSnapshot(
            splitCount + 1,
            1,
            "van-",
            IntStream.rangeClosed(1, splitCount)
                .mapToObj(id -> Snapshots.createSplit(id, "split-" + id, SplitStep.COMMITTED))
                .toList()
                .reversed());
  }

  private Address serveOtherMaster() throws IOException {
    Address console = serveConsole(new MockConsoleSource());
    source.otherMaster = Optional.of(new Address(console.host(), console.port() - 1));
    return console;
  }

  private Address serveConsole(MockConsoleSource consoleSource) throws IOException {
    Address address = LocalPorts.reserveAddress();
    endpoints.add(
        new HttpEndpoint(
            address, address.host(), new Console(consoleSource::createState).createRoutes(), null));
    return address;
  }

  private static void waitForUrl(String expectedUrl) {
    await().atMost(Duration.ofMinutes(1)).until(browser::getCurrentUrl, expectedUrl::equals);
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
