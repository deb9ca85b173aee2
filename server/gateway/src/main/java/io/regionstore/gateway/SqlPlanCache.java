package io.regionstore.gateway;

import com.google.protobuf.ByteString;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.WeightedSemaphore;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;
import net.sf.jsqlparser.statement.Statements;
import net.sf.jsqlparser.statement.select.PlainSelect;
import org.jspecify.annotations.Nullable;

/** Compiles queries in the background, and keeps the latest plans. Confined to the event loop. */
final class SqlPlanCache {
  private static final int MAX_QUERY_BYTES = 4 << 10;
  private static final int MAX_NESTING_DEPTH = 8;
  private static final int MAX_PLAN_COUNT = 256;
  private static final Duration PARSE_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_WAITING_COUNT = 1_024;
  private static final Duration MAX_WAIT_DURATION = Duration.ofSeconds(30);

  private final Environment environment;
  private final EventLoop loop;
  private final WeightedSemaphore parserPermit = new WeightedSemaphore("the SQL parser", 1);
  private final LinkedHashMap<ByteString, CompletableFuture<SqlPlan>> plansByQuery =
      new LinkedHashMap<>();

  SqlPlanCache(Environment environment) {
    loop = environment.getEventLoop();
    this.environment = environment;
  }

  CompletableFuture<SqlPlan> getOrCompile(ByteString query) {
    if (query.isEmpty() || query.size() > MAX_QUERY_BYTES) {
      throw Statuses.createInvalidArgument(
          "expected a query, or a prepared query, of 1 to %d bytes, got %d"
              .formatted(MAX_QUERY_BYTES, query.size()));
    }
    CompletableFuture<SqlPlan> plan = plansByQuery.get(query);
    if (plan == null || plan.isCompletedExceptionally()) {
      plan = queueCompilation(query.toStringUtf8());
    }
    plansByQuery.putLast(ByteString.copyFrom(query.asReadOnlyByteBuffer()), plan);
    if (plansByQuery.size() > MAX_PLAN_COUNT) {
      plansByQuery.pollFirstEntry();
    }
    return plan;
  }

  /** A compilation outlives its cancelled calls, so the queue is bounded in length and in time. */
  private CompletableFuture<SqlPlan> queueCompilation(String query) {
    checkQueue(parserPermit.getWaitingBytes() < MAX_WAITING_COUNT);
    long deadlineNanos = loop.getMonotonicNanos() + MAX_WAIT_DURATION.toNanos();
    return parserPermit.runTask(
        loop,
        1,
        _ -> {
          checkQueue(loop.getMonotonicNanos() - deadlineNanos < 0);
          return compileInBackground(query);
        });
  }

  private static void checkQueue(boolean isWithinBound) {
    if (!isWithinBound) {
      throw new StoreException(ErrorCode.UNAVAILABLE, "the gateway is busy with other SQL queries");
    }
  }

  private CompletableFuture<SqlPlan> compileInBackground(String query) {
    var runningParser = new AtomicReference<@Nullable CCJSqlParser>();
    return Futures.computeInBackground(
        environment,
        () -> {
          try {
            return compileQuery(query, runningParser);
          } finally {
            runningParser.set(null);
          }
        });
  }

  /** The timer outlives the parser, whose tables it must not retain. */
  private void scheduleInterruption(AtomicReference<@Nullable CCJSqlParser> runningParser) {
    loop.schedule(
        PARSE_TIMEOUT,
        () ->
            Optional.ofNullable(runningParser.get())
                .ifPresent(parser -> parser.interrupted = true));
  }

  /**
   * Removes blank lines, at which the parser would end the statement. Rejects CASE and nested
   * subscripts, which no supported query has, and which take exponential time to parse.
   */
  private static void filterTokens(CCJSqlParser parser) {
    boolean isInSubscript = false;
    for (int index = 1; parser.getToken(index).kind != CCJSqlParserConstants.EOF; index++) {
      Token token = parser.getToken(index);
      Statuses.checkSupported(token.kind != CCJSqlParserConstants.K_CASE, "CASE");
      if (token.image.equals("[")) {
        Statuses.checkSupported(!isInSubscript, "a nested subscript");
        isInSubscript = true;
      } else if (token.image.equals("]")) {
        isInSubscript = false;
      }
      while (parser.getToken(index + 1).kind == CCJSqlParserConstants.ST_SEMICOLON
          && token.next.image.isBlank()) {
        token.next = parser.getToken(index + 2);
      }
    }
  }

  private SqlPlan compileQuery(
      String query, AtomicReference<@Nullable CCJSqlParser> runningParser) {
    Statuses.checkSupported(
        CCJSqlParserUtil.getNestingDepth(query) <= MAX_NESTING_DEPTH,
        "a query with more than %d nested parentheses".formatted(MAX_NESTING_DEPTH));
    CCJSqlParser parser = CCJSqlParserUtil.newParser(query);
    runningParser.set(parser);
    loop.execute(() -> scheduleInterruption(runningParser));
    try {
      filterTokens(parser);
      Statements statements = parser.Statements();
      if (statements.size() == 1 && statements.get(0) instanceof PlainSelect select) {
        return SqlCompiler.compileSelect(select);
      }
      throw Statuses.createUnimplemented("a query other than one SELECT");
    } catch (ParseException | TokenMgrException | StackOverflowError malformed) {
      throw Statuses.createInvalidArgument("cannot parse the query: " + malformed.getMessage());
    }
  }
}
