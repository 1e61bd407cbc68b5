# What the fixes of cluster version 5 cost the plain paths

The fixes added a check of credentials before each S3 store, a check of signed dates, and dates from the cluster's time. `fbce5825`
and `b4b3d3f5` ran alternately on an otherwise idle 32-core AMD EPYC VM. Each cell has the median and the range.

| Run | Runs of each | `fbce5825` | `b4b3d3f5` |
|---|---|---|---|
| `reelstore bench workloads/closed-loop.toml --duration 6s`, operations a second | 3 | 59,055 (53,382-59,168) | 57,278 (56,105-57,709) |
| The same with `--protocol s3` | 3 | 39,778 (38,582-40,418) | 39,319 (37,518-39,569) |
| `TestManyBucketsRestartAndRecover` on 8 cores, seconds from the crash to the last read | 4 | 15.4 (14.6-20.8) | 15.3 (12.8-20.4) |

The medians of throughput are 3% and 1% lower, and the ranges overlap. Versioned buckets, handovers, imports and webhooks were not timed.

## Congestion control and parallel reads

The same closed loop, on the same kind of VM, in operations a second:

| Comparison | Runs of each | Earlier build | `3c35f50f` |
|---|---|---|---|
| `aca2630d`, which has the fixes above | 6 | 57,170 (55,563-58,686) | 55,900 (54,672-60,426) |
| `fbce5825`, each run right after a run of `run-tunneled`, on a contended host | 3 | 56,181 (37,535-57,650) | 50,664 (49,262-52,052) |
| The same with `--protocol s3` | 3 | 37,080 (34,718-37,263) | 34,535 (33,406-36,718) |

The first row, on a quiet host, shows 2% less, within the range. The others show 10% and 7% less than the release. A loss of some percent against it is therefore likely.
