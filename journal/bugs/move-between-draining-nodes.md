# A move to a draining node stayed if its source drained too

Found by an independent model-run test of drains.

**How it showed.** Two nodes were drained with one `--at`. Moves from the first to the second stayed until that time, so the real backfill began late.
If both nodes were down, their drains did not end and the bucket kept two copies.

**Cause.** `findWorstSource` ranked both nodes equally and returned the outgoing one, for which the running move looked sufficient.

**Fix.** A pending destination that is draining or dead ranks first, so its move is aborted and starts again with another.

**Cost.** None; such a move could not have switched.

**Test.** `TestMoveBetweenEvacuatedNodesGetsAnotherDestination`.
