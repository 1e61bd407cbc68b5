# A drain was accepted although only two live nodes would remain

Script: `combinations/drain-counts-dead-node-as-remaining`. An independent test of `fbce5825` found it.

`checkDrainIsPossible` counted every node that was not draining. The drain of a live node now counts no dead one.

Test: `TestDrainDoesNotCountDeadNodesAsRemaining`.
