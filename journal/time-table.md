# Where the main job's time goes

**Question.** Is the tail on 270 one-core servers that of [18 and 54](tail-latency.md), and does anything break above 256 machines, where first contact between two of them can take seconds?
Processes on one machine show flat message counts, but neither those delays nor the hosts' stalls. 270 servers are the smallest size for which the tail has a requirement.
