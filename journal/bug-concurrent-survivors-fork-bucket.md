# Concurrent forced recoveries with different survivors fork a bucket

- **Found by** an independent model-run test of forced recovery, on real processes.
- **Symptom.** With one source down and two restored, `bucket force-recover --survivor n4` and `--survivor n5` ran at once. In 3 of 40
  buckets both configs were installed under one version, and both served. An acknowledged put was missing on some gateways.
- **Cause.** Only the survivor decided between concurrent commands (`Registry.InstallForced`), so commands with different survivors never met.
- **Fix.** `ForceRecover` first offers the config to an arbiter: the first backfilled source that answers its probe. The decision is
  the installed config itself, so a command that fails after it leaves no lock: the survivor learns the config from the arbiter.
- **Tests.** `TestConcurrentForcedRecoveriesChooseOneSurvivor` and `TestForcedRecoveryCompletesAfterLostOfferToSurvivor` in `internal/simulation`.
- **Cost.** One more request if the arbiter is not the survivor. If it answers the probe but cannot install the config, the command
  fails and names the node to stop. Nothing stored and no message changes.

## Open: commands with different arbiters

The arbiters differ if the first source answers only one command, as when it is cut off or starts between their probes.

In an uncommitted split the survivor remains the arbiter. It also decides between the forced config and the commit of the split (R14), and the child's
sources are fenced for its decision. A config that another node installed first would spread even if the survivor then refused it.
`TestConcurrentForcedRecoveriesWithDifferentArbiters` is the expected failure for both cases.

Not tried: a claim of the survivor in the system bucket. A crashed command's claim would bind later commands to its survivor.
