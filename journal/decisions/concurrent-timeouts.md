# Running a lost machine's timeouts concurrently

**Problem.** The loss of one of five machines at half of capacity should stall requests for under 2 s. A machine can hold a region server, a file server,
the active master and the leading coordinator. Each role has a timeout of about 1 s, and the logs showed that they ran in series.

**Method.** Five virtual 8-core machines ran `deploy/start-host`, and a sixth ran `bench scenario` at half of capacity: 165,000 to 225,000 rows/s.
A stall is the highest p99 of one second's writes. Every figure is one fault, the versions did not alternate, and the machines' speed varied between runs.

## The timeline

Seconds after the machine of the active master was paused or cut off. In the first two rows it did not have the leading coordinator, which favours them.

| version | term claimed | master active | server dead | log fenced | last replay | stall |
| --- | --- | --- | --- | --- | --- | --- |
| Before, paused | 1.02 | 1.44 | 2.42 | 2.52 | 2.79 | 3.00 |
| Before, cut off | 1.04 | 1.39 | 2.38 | 2.55 | 2.88 | 3.07 |
| Changes 1 to 5, paused | 1.29 | 1.71 | 1.70 | 1.86 | 2.29 | 2.47 |
| 1 to 6, paused | 1.48 | 1.98 | 1.96 | 2.38 | 2.83 | 3.00 |
| 1 to 6, cut off | 1.37 | 1.78 | 1.76 | 2.06 | 2.47 | 2.62 |
| 1 to 7, cut off | 1.36 | | 1.60 | 1.77 | 2.10 | 2.20 |
| Final, cut off | 1.28 | 1.61 | | | | 2.48 |

| | wait | change |
| --- | --- | --- |
| 1 | A new master began each server's timeout at zero | The standby probes all servers from the leader's first missed response. That time counts only while half of them have responded, so a standby that is cut off declares nobody dead |
| 2 | An idle ZooKeeper session found its member dead only 1 s after its next request | After 100 to 200 ms, sessions on the other members race to replace it. Keep-alives would cost 600 servers wake-ups all the time |
| 3 | By reading the code: a claim during the coordinators' election had an unknown outcome, and the watch began again | The claim follows a successful read |
| 4 | ZooKeeper's election waits a constant 200 ms for the dead member's vote | `VoteQueue` shortens that to 20 ms in the first election after a quorum. It needs reflection, and a coordinator does not start if the field is gone |
| 5 | A replay's reads from the lost file server were hedged after 200 ms | It prefers replicas that have responded in the last 500 ms |
| 6 | A replay began with three reads from ZooKeeper, each 12 to 20 ms under load | The request to open carries the records. The new owner also prefetches file indexes |
| 7 | Four logs were each read by four owners. A read took 67 ms on average, of which the disk took 5 | Two replays per host instead of four |

Only change 1 has a gain that these runs isolate. Change 6 shows none above the variation.

| fault | before | changes 1 to 6 | 1 to 7 | final |
| --- | --- | --- | --- | --- |
| A machine without master or coordinator is cut off | 1.77 | 1.80 | 1.63 | 1.64 |
| A region server is killed | 1.59 | 1.26 | 0.72 | 1.36, and 2.32 after the balancer had started eight moves |

With changes 1 to 6, eight power losses of single machines in 100 s, at 20,000 rows/s, left `fault-test --seeds` without a violation. Its 629 splits had a p99 of 160 ms
and a maximum of 2.3 s. With changes 1 to 5, all machines restarted at 90% of capacity: every region was open after 6.9 s and writes flowed after 10 s. No operation failed,
and the backlog shrank from 20 s after the restart onward.

## The client's backlog

| problem | change |
| --- | --- |
| After each lookup, the whole backlog was encoded and sent to the dead server again, which saturated the client's thread | One operation at a time probes that server |
| A rejected retry went to the end of the queue | The oldest operation goes first |
| 1,600 relocated regions were found by eight lookups per 50 ms | Lookups follow each other while they bring changes, and fetch 256 regions |

## 120 lean servers

Each of the five machines ran 24 servers, with 8,000 regions in all, 16,000 rows/s and logs of about 4 MB. One machine paused for 10 s, a second stopped 7 s later, and then all restarted.

| version | stall of the first loss | of the second | restart: coordinators in a quorum | master active | writes flow | terms |
| --- | --- | --- | --- | --- | --- | --- |
| Changes 1 to 6 | 4.3 | 5.0 | 12.7 | 16.5 | about 32 | 2 |
| The client's changes, and region servers at the nice value 8 | 5.3 | 3.6 | 9.6 | 17.1 | about 35 | 2 |
| No nice value. Launches 250 ms apart beside a coordinator, the metadata loaded at normal priority, and a newer balancer | 2.6 | 3.0 | 6.3 | 10.9 | about 35 | 4 |
| Final: a standby tolerates three times a pause that the master survived | 2.3 | 2.8 | 5.6 | 12.0 | about 31 | 2 |

The nice value failed because it left the servers' event loops little priority over their compilers, which took up to 3.6 of 8 cores.

## False suspicions

No timeout was shortened. `fault-test recovery --rate 40000 --scenarios cpu-saturation` ran five trials of each version on each of six machines, in both orders. It had
35 failovers before, and 33 with changes 1 to 7. On three of the machines the final version had 13, against 17 before. The median stalls were 9 to 21 s in all versions.

## Wrong guesses

- Scattered reads of the journal were taken for the limit of a replay. Chunks of 256 KiB and ten disk threads gained nothing: on one machine the decoder waits for a CPU.
- A follower retried its new leader every 40 ms instead of 100. Its five attempts then ended before a starting leader listened.

## Open

- A machine with the active master and the leading coordinator still stalls its ranges for 2.2 to 2.5 s. The activation and the fence are about 16 ZooKeeper operations in series.
- With all processes and the generator on one 8-core machine, nothing improved. The longest stall of a kill at 70% of capacity is 0.8 to 2.4 s, and that of `machine-pause` 2.9 to 4.3 s.
  A replay of 100 MB takes 0.5 to 1 s there, and the generator is saturated afterwards. `cluster-restart` did not catch up with changes 1 to 3, and was not repeated.
  In the one `machine-loss` of the final version, the return of the four processes overloaded the machine for the remaining 20 s.
- A master that shares its machine with 24 starting servers still loses its term.

[incident-feedback](incident-feedback.md) has the causes of the figures on one machine.
