# A client was denied for good on a re-created bucket

Found by an independent model-run test of the Go client.

**How it showed.** A client read a public bucket without a right on it. After the bucket had been made private, deleted, re-created and
made public, every read of that client was denied.

**Cause.** The old sources preferred the denial under the deleted config to "no such bucket", and a denial makes no client look the name up.

**Fix.** For a deleted config, a valid key gets "no such bucket", without the config. Sources that a move has removed were suspected
too, but a simulated run showed no such denial.

**Cost.** None.

**Test.** `TestGuestWithOldConfigReachesRecreatedPublicBucket`.
