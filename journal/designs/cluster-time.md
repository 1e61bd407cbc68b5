# Dates and ages under wrong clocks

**Problem.** The fault model allows any skew, but wall clocks dated writes and decided expiry. One slow clock or two fast ones made
a rule of 30 days delete objects that were a minute old. One wrong clock changed what `restore --at` restored.

**Choice.** Package `clustertime` keeps two things on each node.

| | How | Ends |
|---|---|---|
| The date of a write | Every 10 s the node reads the clocks of the sources of its lowest partition, and advances their median by its monotonic clock. It uses its own clock within 100 ms of that. It steps back only 30 s after all those clocks have, or after their median has undone a step forward. | One wrong clock in any direction, and most clocks jumping back. |
| The age of a date | The node stores the periods in which it ran and the median made no step. An age is the running time since the median last passed that date. | Steps of any number of clocks, also across a restart. |

An age belongs to a date and not to an entry, so moves, retags and imports restart none. For the time before a node's first sample
the slowest clock counts, so an upgrade delays no expiry.

**Options that lost.** All were reasoned, and none was measured.

| Option | Why not |
|---|---|
| Ages from stored pairs of uptime and feed sequence | Each move, retag and import gives an entry a new sequence, so weekly moves postpone a rule of 30 days for ever. It leaves `restore --at` as it is. |
| Read each written partition's clocks once a minute | With 20,000 buckets, most writes of a quiet bucket take one more round. |
| Sweep by the earliest clock | One clock in 1970 stops all expiry, and a jump of all clocks still deletes. |
| Subtract all that the wall clock has gained on the monotonic one | A correction then delays every later object too, and a restart forgets the gain. |
| Skip sweeps for a day after a jump | It only postpones the loss. |
| All nodes read the system bucket's sources | All would see the same steps. It was built first, but 1,000 nodes would each keep a connection to those five, which the relays and the quiet start exist to avoid. |

**Wrong guess.** The slowest clock first counted without a bound for objects that predate a node's history.
`TestOneWrongClockExpiresNothingEarly` showed that one slow clock then keeps them for ever. They are now due at the latest once the
node has itself run for the rule's days.

**Cost.** Counted, not timed. A node sends one request to each other source of one partition every 10 s, and writes a record of at
most 4 KiB once a minute. A write reads the local clocks four times. It waits for a round of readings only if its node has no sample
of the last minute, its wall clock has just jumped, or no majority has agreed since its start. Before cluster version 5 there is no
background sample, so each writing node takes that round once a minute. The downtime of all sources of a partition postpones the
expiry of the objects that existed then. Earlier releases ignore the record, and their running time counts as downtime.

**What remains.** Each case needs wrong clocks on most sources.

- While all clocks are past the date of a rule, it deletes what is written. That looks like the correction of clocks that were all
  slow. `TestFastClocksOfAllSourcesDoNotReachDateOfRule` is the expected failure.
- A node whose first sample ever has only fast clocks overrates the ages of earlier objects. One whose history begins after the
  correction of clocks that were all slow does the same.
- A writer follows slow clocks if all three that it reads are slow, or two at its start, or two by
  [an error that it has seen before](../bugs/corrected-majority-keeps-fast-dates.md). A sweeper that reads other, right clocks
  has not seen that step. Closing this needs the steps of a partition's sources in its config or feed.
- `restore --at` takes a wall-clock time, so it is wrong by the error of a majority.

An independent test then found [a fast date that outlasts its correction](../bugs/corrected-majority-keeps-fast-dates.md), and
[an expiry that one slow clock delays](../bugs/slow-clock-blocks-expiration-date.md).

The gateway's check of late requests shares the reading of a partition's clocks. It still needs the slowest source, because nodes of
the previous release date by their own clocks.
