# Imports from a slow store use up the descriptors, and the nodes exit

Found by an independent model-run test of fbce5825: `limits/imports-from-slow-store-crash-nodes`. With `ulimit -n 4096`, 240 imports from a store that takes 2 s for each request made nodes exit with `too many open files`.

**Cause.** Each import had 64 requests in flight, and up to eight times as many for the sizes of parts. Nothing bounded their sum, and the division of the descriptors did not know them.

**Fix.** Every request of an import or a webhook takes a unit of one of [the budgets of a node](../designs/job-budgets.md), whose size is reserved from the descriptors. A second budget bounds the objects that a node's imports copy at a time. The script's nodes now have at most 187 descriptors.

**Cost.** Clients lose up to 256 descriptors, or 1,024 from a limit of 32,768 on. Below a limit of about 3,200, a lone import has fewer than its 64 requests.

**Tests.** `TestImportsOfOneNodeShareItsConnections`, `TestPortsShareDescriptorsWithoutExceedingThem`.
