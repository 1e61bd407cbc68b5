# Budgets for a node's standbys, imports and webhooks

**Problem.** Each job had its own limits, so a node's total grew with its jobs: 25,000 goroutines for 100 standbys, and no descriptor left for 240 imports. The few shared limits were FIFO semaphores, which one stalled job could fill.

## The rule

`assignment.Budget` divides one resource. A job's load is its own units plus those of all jobs with its remote. It is admitted while its load is below four times the free units, so a lone job gets two thirds and one remote four fifths. The waiting job with the lowest load goes first. No failure has to be detected, and no clock is involved.

Each resource has its own budget, and nested acquisitions follow one order, which `budgets.go` of each package declares. Bytes and connections cover one attempt. A slot that only stands for a goroutine is kept across retries, and every job may hold a few such slots beyond the capacity. Stalled jobs can therefore slow the others, but not stop them.

## Options

| Option | Result |
|---|---|
| One budget for every step, which a head releases while it waits for its rows | Not built. The waiting heads and their bodies would be uncounted. |
| A failing job gets one slot | Not built. One damaged key would throttle its whole bucket, and a slow store never fails. |
| Equal shares among the busy jobs | Not built. A job that stalls while it is alone holds everything. |
| A head takes row slots for as many rows as its version number allows | Built in b75189e7. A first copy cannot tell the number of rows, so only 16 heads ran at a time: 5.2 s instead of 0.38 s for 1,000 keys with three versions. Now the first page has 64 rows and needs no unit. |
| 80 MiB for a standby's buffers | 380 ms instead of 305 ms for 1,000 objects of 250 KB. With 90 MiB, it is 305 ms. |
| One pool of connections for all standbys of an origin | Not built. One standby's backlog would delay another's handover. Eight pools leave a few standbys as they were. |

The expiry needed no change: a node sweeps one partition at a time.

## A lone job

In the simulation, with a virtual clock, which shows the limits on concurrency alone. A standby has a round trip of 80 ms, and an import's download takes 1 s. One run each; times move in steps of a round trip.

| Job | Before | After |
|---|---|---|
| Standby, 6,000 objects of 100 bytes | 535 ms | 460 ms |
| Standby, 1,000 of 250 KB | 305 ms | 305 ms |
| Standby, 32 of 8 MiB | 385 ms | 455 ms |
| Standby, 1,000 keys with 3 versions | 380 ms | 375 ms |
| Standby, 200 keys with 20 versions | 380 ms | 380 and 460 ms, in two runs |
| Standby, 60 keys with 70 versions | 460 ms | 540 ms |
| Import, 1,000 of 100 bytes | 16.1 s | 16.1 s |
| Import, 600 of 250 KB | 10.0 s | 10.0 s |
| Import, 200 of 1 MiB | 7.0 s | 8.0 s |
| Import, 32 of 8 MiB | 8.0 s | 8.1 s |

With real processes on a tmpfs, alternately. Both clusters shared 2 cores of a 32-core VM, whose other cores were busy. The last two rows precede the last change of the standby's budgets.

| Job | Before | After |
|---|---|---|
| Standby, 80,000 objects of 100 bytes | 14.5, 14.0, 14.5 s | 15.7, 15.6, 15.4 s |
| Standby, 60 of 8 MB | 3.8, 4.2, 4.9 s | 3.5, 4.2, 4.5 s |
| Import, 6,000 of 1,000 bytes, 20 ms for each request | 7.8, 7.7, 11.6 s | 7.8, 7.8, 9.6 s |

## Ten times the scripts' jobs

One run each on the same 2 cores, before that last change, with three nodes and a bound of 579 MB.

- 1,000 standbys copied 1.1 million objects in 246 s. All 7 reads of another bucket succeeded, and the peak was 537 MB.
- 2,400 imports from slow stores took at most 171 of 4,096 descriptors, and 500 MB in the samples. Their progress was not checked.

## What stays outside the budgets

Each job holds its current pages and a watch's hashes, so memory still grows with the number of jobs. Standbys with different access keys share no connections, and the division of the descriptors does not count a standby's connections.
