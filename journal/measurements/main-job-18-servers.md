# The main job on 18 servers, against fbce5825

## Question

Written before the run. Parallel reads, congestion control and the routing beside a silent server were measured only on emulated machines. Do their gains
hold through real tunnels and under real hosts' steal, and does the job count now that its kill cannot be skipped? 18 servers and two generators are the smallest
cluster on which all events of the job fit.
