# The duration of CI

`.ci/run` took 39 minutes on 32 mostly idle cores, and `go test ./...` needed `-timeout 30m`. The goals: 15 minutes, plain
`go test ./...` on 32 cores and on 2, and no test removed, shortened or loosened.

Each figure is from one run on a 32-core AMD EPYC VM that also ran other jobs, so it is rough.

## Where the time went

| Step | Wall time | Processor time | Bound by |
|---|---|---|---|
| `go test ./...`, simulation | not run to its end | 560 s | 487 tests in sequence; `TestControlTrafficGrowth` alone takes 176 to 191 s |
| `go test ./...`, other packages | 219 s | | `test/promises`, in sequence |
| Unit tests with `-race`, 11 cores | about 8.5 minutes for the longest package | | `storage` 499 s, `test/upgrade` 230 s, `multipart` 180 s, `workload` 131 s |
| `test/promises` with `-race`, 9 shared cores | 726 s | 2,680 s | one test of splits, 353 s while the load average was above 100 |

## The simulation

| Option | Result |
|---|---|
| `t.Parallel` in the harness | Not built. Tests enter the harness several times or sum up their subtests, two measure the heap, and the watchdog's panic would end all tests. |
| Make the harness faster | The profiles of the seeds and of `TestControlTrafficGrowth` are flat. `GOGC=400` changed the processor time by less than 5%. |
| One process per test, from `TestMain` (chosen) | No test changes. The `-short` tests take 40 s on 32 cores. |

A second thread costs 47% more processor time (11.0 against 7.5 s for `TestSlowBackfillCopiesEachChunkOnce`) and saves no wall
time. It lets goroutines run in parallel, so the processes get it from four cores on.

The expectation that this suffices on two cores was wrong. The package beside the simulation takes half of the processor time, and
the simulation ran for 550 of its 600 s. With the three largest tests in the adjacent package `large`, the two run beside each
other, for 302 and 263 s.

`nice -n 19` for the simulation's processes stretched `TestControlTrafficGrowth` to 369 s on a loaded machine. Only the race run,
which has its own timeout, has a low priority.

## The schedule

The static checks run first, concurrently. `go generate` precedes them, because it rewrites their input.

| Schedule of the tests | Result |
|---|---|
| In sequence | 39 minutes in all |
| Three sequences on shared cores | 677 s under other load, without the race run of `test/promises`. The demo of `check-install` can fail there, when its load generator falls behind. |
| Disjoint cores (chosen) | `go test ./...` and then `check-install` get 50%, `test/promises` with `-race` 28%, and the unit tests with `-race` 22%, longest package first. The simulation with `-race` runs on all cores under `SCHED_IDLE`. |

Each share equals a smaller machine, on which the tests must pass anyway. Below 24 cores the steps run in sequence. No ports
collide: local clusters reserve free ones, and `test/upgrade` waits for its fixed ones.

One whole run of that schedule, with other jobs beside its first minutes, took 977 s: static checks 67 s, `go test ./...` 554 s, `check-install` 186 s, and with `-race`
the unit tests 587 s, `test/promises` 738 s and the simulation 910 s. So the 15 minutes are not met.
It also disproved that no simulation depends on the processor's speed: those with an S3 gateway use the real clock, and one timed out under `SCHED_IDLE`. They now follow the unit tests.

## Open: two cores

`go test ./...` took 21 minutes on two cores, where the longest package after the simulation was `test/promises` with 379 s.
`TestManyBucketsRestartAndRecover` failed in all three runs there, on a host whose other cores were saturated:

| Package beside it | Creation of 20,000 buckets | Failure |
|---|---|---|
| The simulation, before its split | 57 s | A read after the reboot timed out. |
| `test/operations` | 163 s | After the reboot. `TestStaleClientsOfManyPartitions` failed too. |
| None, by a lock in `localcluster.RunTests`; with a new incarnation at every start | 109 s | A read after the restart was refused as overloaded. |

The lock was dropped. It did not make the test pass, and `go test` counts the wait when it kills a package after 11 minutes.

## The README's command gets all cores

With `go test ./...` on 16 of 32 cores, the load average passed 100 in its first minutes. In two such runs a request in `test/operations` then timed out without any fault
([the first](../bugs/write-times-out-during-drain.md); the second was a delete in `TestSplitBucketBehavesAsAnUnsplitOne`). In the second, the client had sent no hedge in 3 s, as if its own
process had not run. That test then passed 203 runs, 20 at a time. Starvation is a guess: neither failure was reproduced. The step now runs before the race steps, on all cores, and no test has changed.

## A crash of the simulation under the race detector

One CI run ended the process of `TestFixedSeeds` in seed 27 after 127 s, before any watchdog, and only the test's name was kept. Repeated with `-race` and two threads, the seed crashed once in 400 runs, with a SIGSEGV inside the race detector.
The cause is in Go 1.26: all timers of a `synctest` bubble share one race context, and a receive from a timer that is already due fires it on the receiver's thread.
Eight goroutines that loop over `<-time.After(0)` in a bubble crashed 3 of 3 runs with two threads, and 0 of 3 with one.
So `bubble.Run` uses one thread under the race detector; the runs without it keep their parallelism. CI's summary now repeats the first error messages.

## Rare events of the fixed seeds

`TestFixedSeedsWithDrains` once drained no node in its 30 seeds. Another run drained 4, and three other required events also happened only 3 or 4 times, so each such test failed by chance.
`runFixedSeeds` runs the same seeds with the same checks, and then further ones until every required event has happened. It fails after five times as many.

## Scripts that depended on the phase of a timer

| Test | Cause | Change |
|---|---|---|
| `TestListingDoesNotExposeTombstoneWithoutQuorum` | A scenario drops announcements, so two sources could first connect in the middle of a script. If a heartbeat had fallen into an isolation, R18 held that connection for 4 s. | A scenario starts with its three sources connected, as they are in a cluster. |
| `TestOverwriteThroughSlowerClockHasLaterDate` | A clock reading in the first 3.1 ms of a second reads as up to 30 earlier skips, so the next date was the same and ambiguous, which is safe. | The first write avoids that window. |

## Eight cores

Each row is one run of `go test ./...` on 8 cores, beside other work. No test was changed for it.

| Packages at once | Load beside it | Time | Tests that failed by starvation |
|---|---|---|---|
| 8 | About half of the cores | 848 s | A put in `TestSplitBucketBehavesAsAnUnsplitOne` timed out. |
| 2 | A load average of 150 | 25 minutes | Four, among them `TestWeeklyMove` and `TestManyBucketsRestartAndRecover`. |
| 2 | Two other jobs, and the idle race simulation | 891 s | None. |
| 2 | Two other clusters, and the idle race simulation | 1,053 s | A read in `TestManyBucketsRestartAndRecover` was refused as overloaded, beside `test/promises`. |

Alone on those cores, the last test passed 3 of 3 runs, and its 20,000 buckets served 16 to 31 s after each restart. So CI gives each package eight cores.
The race simulation now takes the idle cycles on a small machine too, which fills the gaps that this leaves.
