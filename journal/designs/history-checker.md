# Checking linearizability on hot keys

## Problem
With Zipf 0.99 one key collects hundreds of thousands of operations, a thousand of them concurrent during a stall.
Porcupine copies a bitset of the whole history at each step and searches the orders of concurrent operations, so its cost is
at least quadratic in the length and exponential in the concurrency. That is known from its source; plain porcupine was
not timed on such a key.

## Options
| option | outcome |
|---|---|
| Order writes by the versions that the store returns | Not built. S3 and "not found" carry no version. |
| Gibbons and Korach's zones alone | Exact only if every value is unique. Absence is not: every delete writes it. |
| Keep only the first end and last start of each value's reads, and cut the history where the value is known | Built, and used before porcupine. Overlapping writes leave no place to cut. |
| Zones, plus a sweep that assigns deletes to reads of absence by earliest deadline | Built. Exact in O(n log n) without conditional writes. |

The sweep decides keys without conditional writes, and porcupine cross-checks those that reduce to at most 24 events. Keys
with conditional writes must pass the sweep and then porcupine, segment by segment. A timeout there is "undecided".

## Evidence
`TestCheckerAgreesWithPlainPorcupine` compares the checker, and the sweep alone, with unreduced porcupine on 30,000 random
histories, of which at least 3,000 are illegal. `TestHotKeyIsDecided` generates a history and checks it twice (one run):

| history of one key | time |
|---|---|
| 300,000 operations, about 1,000 concurrent, 5% of writes unknown | 0.53 s |
| 100,000 operations, 90% writes | 0.57 s |
| 200,000 operations, about 10 concurrent, half of the writes conditional | 0.40 s |

A run with 3 million keys and 7.6 million operations has a 224 MB history, which took 18 s to check under background load.

## Writes of unknown outcome
Such a write has no end, so porcupine tried every subset and order of them, and simulation seed 72425 timed out with 29.
`internal/tools/history/model.go` now prunes that search in three ways, which were not measured apart. Of 50 random histories with 300
operations and about 54 unknown outcomes, the old search left one undecided after 1 s; the new one decides all 50 in 0.7 s.
Its verdict equals plain porcupine's on 30,000 more histories in which 20 to 70% of the writes are unknown.

## Conditional writes that race
`faults.toml` passed against a server without R7, because its conditional writes never met. Each now races two more on the
same condition. With Paxos removed, 5 s of that workload without its faults violate promises 2 and 5.

## Limit
The search is still exponential in the number of concurrent conditional writes of one key that differ in their conditions.
