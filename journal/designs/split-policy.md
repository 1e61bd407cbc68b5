# When to split, where, and onto which nodes

## Problem
Partitions never merge, so a split for nothing is permanent, while a late one runs from saturated sources. The design's threshold,
600 operations a second, holds for one kind of machine only.

## Choices
The alternatives were reasoned, not built.

| question | chosen | rejected |
|---|---|---|
| Trigger | A node that is busy and above 1.15 times the mean load. | A rate per partition, even one relative to the mean: six evenly loaded nodes hold partitions of three times the mean, and would split them for nothing. |
| Splits or moves | Split above twice the mean, else move, else split above 0.6 times the mean. | Splits alone: a copy of such a partition is still two thirds of a node's load. |
| Oscillation | A move leaves its destination within 1.08 times the mean, or below the relieved node, so it lowers the sum of squared loads. | Running the rebalance planner periodically. It also moves for bytes, and on idle clusters. |
| Sampling | Two rings per node, for reads and writes, with a period that adapts to 200 samples a second. 11 ns per request (`BenchmarkRecordRead`). | A reservoir per partition, which costs memory for quiet ones. |
| Attribution | A sample counts for the partition that has its key now, so a child's load is known at the commit. | The copies' request rates. They average over 30 s and miss cache nodes. |
| Split point | The weighted median of the older half of the samples, which must give each side 15% of the newer half. | Separate detectors for viral and for rising keys. One check covers both. |
| Reads just behind rising keys | They pass that check, so such a bucket splits for load only until it has 8 small partitions. | A bound for all buckets, which would block one that an operator has split beforehand. |
| Point by size | A paced scan of one source's index. | Pebble's size estimates. The index holds no bodies, and is not in hash order. |

## Results
`TestMainJobIsBalancedWithinThreeMinutesAndStaysSo` runs the placer against a model: 20 buckets per node, Zipf 0.99 over buckets and keys,
5% noise in the reports, 3 s per transfer. One run each:

| nodes | busiest / median before | after 3 minutes | splits | moves |
|---|---|---|---|---|
| 12 | 1.89 | 1.08 | 0 | 8 |
| 60 | 6.13 | 1.13 | 8 | 47 |

With real processes, 24 disks of 64 MiB took a bucket of 192 MiB at up to 8 MiB/s without a refusal, in 95 partitions.

## What failed
The model showed none of these. The first two appeared with 12 real nodes on 6 cores of a shared machine.
- **Judging by the sources' utilization.** Cache nodes held the sources at 12 to 39%. Their work now counts for the sources.
- **Restarting the wait at every dip.** Cache nodes came and went, and the bucket did not split in 60 s of overload. A node now stays
  busy down to 20%, and a queueing delay of 8 ms counts as saturation. The next run split four times within 12 s, starting after 30 s,
  during which the machine's disk was full. It is no measurement of the delay.
- **Waiting only while a transfer runs.** A small split ends between two passes, and the old reports started a second one. The wait now restarts with each action.

## Cache nodes keep their relays and their election
The design expected splits to make both unnecessary. But one viral key of 18,000 reads a second got 18 to 33 cache nodes on real machines, and
no split changes that. Without relays the sources' idle time fell from 34-47% to 9-31% at 10,000 reads a second (hot-buckets.md).
Clusters of fewer than six nodes cannot split, and in any cluster cache nodes carry a bucket until its splits end. Their removal was not tried,
because only real machines are limited by packets and could show that it is no worse.

## Known limits
- Requests that a throttled client never sends are not counted, so a saturated partition's load is a lower bound.
- Nodes are compared by load, whatever their processors.
- A disk that fills with partitions below the size limit is not relieved until `cluster rebalance`.
