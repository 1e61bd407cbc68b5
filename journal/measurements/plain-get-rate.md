# Plain GETs, from `3f307f1` to `fbce5825`

**They are 9% slower, in the server, and no single cause was found.** Nothing was changed.

`benchmarks/compare --systems reelstore=BINARY --workloads get --max-objects 10000`, alternating, each build with its own generator. The cells have the median and the range.

| set-up | runs of each | `3f307f1` | `fbce5825` |
|---|---|---|---|
| An idle 32-core VM, three nodes with three processors each on 8 cores: per second | 9 of 3 s | 150,300 (141,700-155,200) | 136,600 (132,100-144,100) |
| The same, per core-second | 9 | 25,290 (23,870-26,230) | 23,170 (22,480-24,720) |
| The same with the generator of `3f307f1`, per second | 3 | | 129,500 (128,700-145,300) |
| A busy 32-core VM, with 6 of its cores, one processor a node: per core-second | 3 of 5 s | 27,960 (25,240-30,250) | 31,610 (30,810-32,990) |

- The older generator is no faster against the newer server, so the client is not the cause.
- With one processor, the newer server is the faster one. So the loss belongs to the two spinning threads, or is a longer time in the node, which bounds a closed loop of 64 clients.
- Both builds use 1.95 cores a node. System calls fell from 51 to 52% of the profile to 47 to 48%, which is about the same time per request. The rest is spread: apart from the
  clock reads of the spinning threads, no function of either build has 3%. The histograms of delays, which are new, have 0.5%.

A bisection of the 732 commits was not tried. Single runs of one build differ by as much as the two builds.
