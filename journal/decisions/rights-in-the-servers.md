# The servers enforce the rights of a gateway's clients

## Problem

A gateway checked rights itself and called the cluster with a server credential. So `revoke` had to prove that every gateway had the change or had stopped.
Gateways have no identity that the cluster controls, and each fix for names, addresses, host names or copies left another case. Seven known issues remained, and four of them let a revoked client keep its access.

## Decision

1. A gateway states its caller in a control frame (`SET_CALLER`), which only a server credential may send. The server then uses that client's `ClientGuard`.
2. A server credential that states no caller reaches no table. That refuses every earlier gateway.
3. After storing a change, the handling process asks the active master to propagate it. The master reads the policy, passes a read barrier, and waits until each region server has read it or is fenced.
4. A region server reads the policy after each registration, and a master after it has fenced its predecessor.
5. A call that no fence covers first reads the policy. Without a quorum only HTTP and the `node` commands continue.

The main code lost about 1,590 lines and gained 1,330.

## Options

| question | rejected | reason |
| --- | --- | --- |
| How servers get the policy | In the cluster map, with `awaitMapPropagated` | By reading, not by a run: a server may open regions before its map update arrives, so a fenced one that rejoins would serve under its old policy. HTTP and the coordinators' copies need the periodic read anyway |
| Which policy is newer | Versions | They fall after a return to a copy. Reads are linearizable, so the one that started last wins |
| Who stores a change | Only the master | Without a master nothing could be revoked. Now the change applies with the next periodic read, and only its confirmation fails |
| Callers in the gateway's client | One router per table, with the caller in the key of a batch | Lookups, cached schemas and their failures would be shared, and each would need its own check. Each caller now has a router, and only the location cache is shared |
| Earlier gateways | An upgrade step | A forgotten step is an access hole. The price of the refusal is that an earlier client with a server credential loses table access too |

## Traps

- An outdated process would let a revoked administrator grant again. `PolicyStore` checks the policy that it replaces.
- A fenced region server passes `Locate` to the master with its own credential. It now forwards the caller.
- A standby or a resumed server would deny a client whose grant has returned, and clients do not retry a denial. A standby reads the policy first, and a server whose periodic read is 1 s overdue denies with `UNAVAILABLE`. That [was not enough](../bugs/fenced-server-denies-granted-right.md).
- Servers of 0.2.0 respond to an unknown control frame with an error, and then run the request with every right. The caller closes such a connection. Those of 0.3.0 close it themselves.
- The first version read the policy during a failover with the session of the periodic read, which could still be waiting for a lost coordinator. It now uses the role's own.

## Measurements

A real gateway of 0.3.0 that kept running through the upgrade was denied reads, writes and `DeleteTable`. A new gateway served nothing from real clusters of 0.2.0 and 0.3.0.

`security revoke`, including the start of its JVM, took 1.3 s with no fault. With one paused process it took 1.4 s (gateway or file server), 1.6 s (region server), 1.8 s (master) and 3.7 s (coordinator), in one run each.

The table has three alternating rounds of 3,000 `MutateRow` calls a second, open loop, over 100 TLS connections to one region server. All processes shared 4 CPUs of a host with a load average of about 80, and 2.1% stolen time.
Each cluster ran 1 identity and then 100, for 10 s after 25 s of warm-up. The second run had a warmer JVM, so compare only rows with equal identities. No call failed.

| version | identities | gateway CPU, µs per row | region server CPU, µs per row | p99, ms | grant call, ms |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 1 | 228, 238, 241 | 133, 163, 175 | 55.2, 39.2, 41.6 | 1149, 1106, 1247 |
| new | 1 | 240, 234, 230 | 196, 181, 169 | 62.1, 42.1, 43.8 | 138, 102, 169 |
| 0.3.0 | 100 | 238, 258, 246 | 106, 104, 110 | 23.3, 28.8, 20.3 | 1224, 1146, 1148 |
| new | 100 | 251, 260, 252 | 119, 117, 134 | 25.6, 23.3, 15.6 | 121, 64, 106 |

With 100 identities the region server used 12% to 22% more CPU, probably because different callers share no request. With one identity its ratio ranged from 0.97 to 1.47 on a cold JVM, which decides nothing. A saturated gateway batches more, and would lose more. That is not measured.

## Calls that reached no server

`ReadRows` with an empty row set now reads one key with a filter that blocks all cells. `MutateRows` without a valid entry, and a `DropRowRange` that deletes nothing, describe the table.
gRPC's own size limit gave `RESOURCE_EXHAUSTED`, which Google's Node client lists as retryable. It is off, and the gateway's count of received bytes gives `INVALID_ARGUMENT` at 64 MiB.

## Not tried

- More than 10,000 pairs of caller and table per gateway shard. Beyond that cache each call needs a lookup.
- A client without any right can now make a gateway parse its request, within the gateway's memory limits.
- The periodic read now only bounds an unconfirmed change, so a longer default interval would save the coordinators most of these transactions.
