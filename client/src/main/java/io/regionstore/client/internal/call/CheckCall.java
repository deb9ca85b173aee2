package io.regionstore.client.internal.call;

import io.regionstore.client.CheckResult;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.CheckReport;
import io.regionstore.protocol.CheckReports;
import io.regionstore.protocol.Empty;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The check of the invariants, which the active master runs, together with the waits for absent
 * nodes, which any server reports. Such a wait may be the reason why no master responds, so a wait
 * that outlasts {@link #WAIT_REPORT_DELAY} or the master's call becomes the result.
 */
public final class CheckCall implements AdminCall<CheckResult> {
  /** Processes that start together wait for each other briefly, which is no violation. */
  private static final Duration WAIT_REPORT_DELAY = Duration.ofSeconds(5);

  /** The query for waits after the master's call has failed gets a tenth of the timeout. */
  private static final int LAST_QUERY_TIMEOUT_DIVISOR = 10;

  private final CompletableFuture<CheckResult> result = new CompletableFuture<>();
  private final ClientContext context;
  private final MasterCall<Empty, CheckReport> masterCall;

  public CheckCall(ClientContext context, CallerScope scope) {
    this.context = context;
    this.masterCall =
        new MasterCall<>(
            context,
            scope,
            MasterCall.Kind.LONG_READ,
            AdminMethods.CHECK,
            Empty.getDefaultInstance());
  }

  @Override
  public CompletableFuture<CheckResult> start() {
    Futures.handleOutcome(masterCall.start(), this::handleReport, this::handleMasterFailure);
    scheduleWaitQuery();
    return result;
  }

  @Override
  public void fail(ErrorCode code, String message) {
    result.completeExceptionally(
        Failures.createFailure(/* mayHaveTakenEffect= */ false, code, message));
    masterCall.fail(code, message);
  }

  private void scheduleWaitQuery() {
    context.loop.schedule(WAIT_REPORT_DELAY, () -> reportWaitsOrElse(this::scheduleWaitQuery));
  }

  private void handleReport(CheckReport report) {
    queryWaits(waits -> completeWithWaits(report, waits));
  }

  private void handleMasterFailure(Throwable failure) {
    Runnable reportFailure =
        () ->
            masterCall
                .findStallCause()
                .ifPresentOrElse(
                    cause -> completeUnverified(List.of(cause)),
                    () -> result.completeExceptionally(failure));
    reportWaitsOrElse(reportFailure);
    context.loop.schedule(
        context.options.operationTimeout().dividedBy(LAST_QUERY_TIMEOUT_DIVISOR), reportFailure);
  }

  private void reportWaitsOrElse(Runnable noWaitAction) {
    queryWaits(
        waits -> {
          if (waits.isEmpty()) {
            noWaitAction.run();
            return;
          }
          completeUnverified(waits);
        });
  }

  private void completeUnverified(List<String> causes) {
    String consequence =
        "no master has completed the check, so the other invariants and the counts are not verified";
    completeWithWaits(CheckReports.createUnverifiedReport(formatViolation(consequence)), causes);
    masterCall.fail(ErrorCode.UNAVAILABLE, consequence);
  }

  /** Passes no wait to {@code waitHandler} if the query fails: the master's outcome then stands. */
  private void queryWaits(Consumer<List<String>> waitHandler) {
    if (result.isDone()) {
      return;
    }
    if (context.directory.hasReachedCluster()) {
      Futures.handleOutcome(
          context.directory.fetchNodeWaits(),
          waits -> waitHandler.accept(waits.getDescriptionsList()),
          failure -> waitHandler.accept(List.of()));
    } else {
      waitHandler.accept(List.of());
    }
  }

  private void completeWithWaits(CheckReport report, List<String> waits) {
    result.complete(
        AdminMessages.decodeCheckReport(
            CheckReport.newBuilder()
                .addAllViolations(waits.stream().map(CheckCall::formatViolation).toList())
                .mergeFrom(report)
                .build()));
  }

  private static String formatViolation(String description) {
    return "AVAILABLE: " + description;
  }
}
