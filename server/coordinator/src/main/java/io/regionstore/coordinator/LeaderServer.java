package io.regionstore.coordinator;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.server.DataTree.ProcessTxnResult;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.RequestRecord;
import org.apache.zookeeper.server.quorum.LeaderSessionTracker;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * ZooKeeper's server for one epoch as the leader. It also takes writes from its own process,
 * without a session or a connection. Thread-safe.
 */
final class LeaderServer extends LeaderZooKeeperServer {
  /** ZooKeeper gives this id to no session. */
  private static final long LOCAL_SESSION_ID = 0;

  private final GuardedPeer peer;

  private volatile long epoch;

  /** Its lock also covers the two fields below. */
  private final Map<Request, CompletableFuture<Code>> resultsByRequest = new HashMap<>();

  private int lastRequestId;
  private volatile boolean isClosed;

  LeaderServer(GuardedPeer peer, VerifiedDatabase database) throws IOException {
    super(peer.getFiles(), peer, database);
    this.peer = peer;
  }

  GuardedPeer getPeer() {
    return peer;
  }

  /** Valid once the server runs. */
  long getEpoch() {
    return epoch;
  }

  /** Completes on any thread, when a quorum has logged the write and this tree has applied it. */
  CompletableFuture<Code> submitWrite(int operationCode, Record operation) {
    synchronized (resultsByRequest) {
      if (isClosed) {
        return Futures.fail(ErrorCode.UNAVAILABLE, "it no longer leads");
      }
      var request =
          new Request(
              null,
              LOCAL_SESSION_ID,
              ++lastRequestId,
              operationCode,
              RequestRecord.fromRecord(operation),
              List.of());
      var result = new CompletableFuture<Code>();
      resultsByRequest.put(request, result);
      submitLearnerRequest(request);
      return result;
    }
  }

  /** Fails the pending writes, and makes ZooKeeper end the epoch at its next tick. */
  void closeEpoch() {
    List<CompletableFuture<Code>> results;
    synchronized (resultsByRequest) {
      isClosed = true;
      results = List.copyOf(resultsByRequest.values());
      resultsByRequest.clear();
    }
    var failure = new StoreException(ErrorCode.OUTCOME_UNKNOWN, "it has lost its quorum");
    results.forEach(result -> result.completeExceptionally(failure));
  }

  @Override
  public synchronized void startup() {
    epoch = ZxidUtils.getEpochFromZxid(getZxid());
    super.startup();
  }

  @Override
  public boolean isRunning() {
    return !isClosed && super.isRunning();
  }

  @Override
  public ProcessTxnResult processTxn(Request request) {
    ProcessTxnResult outcome = super.processTxn(request);
    CompletableFuture<Code> result;
    synchronized (resultsByRequest) {
      result = resultsByRequest.remove(request);
    }
    if (result != null) {
      result.complete(Code.get(outcome.err));
    }
    return outcome;
  }

  /**
   * ZooKeeper writes a snapshot here, so a failover would take longer the more records exist. The
   * log already has every transaction of the tree ({@link VerifiedDatabase#fastForwardDataBase}).
   */
  @Override
  public void loadData() throws IOException, InterruptedException {
    if (!getZKDatabase().isInitialized()) {
      super.loadData();
    } else {
      peer.getFiles().runUnlessFailed(peer.getTree()::finishReplay);
      setZxid(getZKDatabase().getDataTreeLastProcessedZxid());
    }
  }

  @Override
  public void createSessionTracker() {
    sessionTracker =
        new LeaderSessionTracker(
            this,
            getZKDatabase().getSessionWithTimeOuts(),
            tickTime,
            peer.getMyId(),
            /* localSessionsEnabled= */ false,
            getZooKeeperServerListener()) {
          @Override
          public void checkSession(long sessionId, Object owner)
              throws KeeperException.SessionExpiredException,
                  KeeperException.SessionMovedException,
                  KeeperException.UnknownSessionException {
            if (sessionId != LOCAL_SESSION_ID) {
              super.checkSession(sessionId, owner);
            }
          }
        };
  }

  @Override
  protected synchronized void shutdownComponents() {
    closeEpoch();
    super.shutdownComponents();
  }
}
