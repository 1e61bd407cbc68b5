# Slow uploads of small bodies blocked other clients

Found by an independent model-run test of the fix for [slow uploads](slow-uploads-evict-each-other.md), which caused it.

**Symptom.** Beside 300 phones that sent 250 KB at 50 KB/s, a fast client failed 4 of 4 puts of 20 KB.

**Cause.** That fix left ordinary connections 16 of the 64 MiB for partly received requests, and let them hold it while they made progress.

**Fix.** They have 64 MiB and 2 s again. Chunks have their own 48 MiB.

**Cost.** A node can hold 48 MiB more.

**Test.** `TestPartlyReceivedRequestsDelayNoOtherWithinTheBudget`.
