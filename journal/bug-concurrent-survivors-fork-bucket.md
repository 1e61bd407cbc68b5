# Concurrent forced recoveries with different survivors fork a bucket

Found by an independent model-run test of forced recovery. Open.

**Symptom.** With one source down and two restored, `bucket force-recover --survivor n4` and `--survivor n5` ran at once. In 3 of 40
buckets both configs were installed under one version, and both served. An acknowledged put was missing on some gateways.

**Cause.** Only the survivor decides between concurrent commands (`Registry.InstallForced`), so commands with different survivors never meet.

**Failed attempt.** In a413ac0 the first source that answered installed the config before the survivor. That left uncommitted splits and differing probes open.
A second test then failed the survivor's disk between the two offers: the first source abandoned the last copy, and 50 of 50 objects were lost.
That needs no conflicting command, so the change was reverted.

**Untried.** A claim of the survivor in the system bucket. A crashed command's claim would bind later commands to its survivor.

**Tests.** `TestConcurrentForcedRecoveriesChooseOneSurvivor` is the expected failure. `TestLostOfferToSurvivorLeavesOtherCopyRecoverable` fails with the attempt.
