# A node with a removed ID passed `/readyz`

Found by a review, and reproduced in the simulation.

**How it showed.** A node that started under a removed ID reported ready, although it gets no copies and `key revoke` does not wait for it.

**Cause.** Readiness tested only that the node's record had its incarnation.

**Fix.** Both forms of `/readyz` fail, with the reason, once the record says that the node is removed.

**Test.** `TestNodeWithRemovedIDIsNotReady`.
