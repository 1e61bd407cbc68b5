# The main job at full size

## Questions

Each was written down before its run.

1. Do the held acknowledgements, the hedge budget and the new pacer work through real tunnels and under a host's steal, and does the one-command job still complete? One machine has neither, and the
   full-size run cannot be repeated. 18 servers and two generators are the smallest cluster on which all events of the job fit.
2. Does anything that is flat from 18 to 270 servers break at 900, and where does the time go there? Only 900 servers and 100 generators can answer that.
3. The provider refused a cluster of more than 500 machines. So question 2 is asked of the largest cluster that it allows: 450 servers and 50 generators, at half of the job's size and the same load per server.
