# Repeating the import's seeds found two crashes and a wrong status

A seed does not fix the goroutine schedule. `TestImportSeeds` had passed every local run and then crashed in CI, so it ran in a loop: about 1,300 times on the build with the first fix.

| Symptom | Cause | Fix, and its test |
|---|---|---|
| A nil pointer in a fetch, in 5 of 8 loops within minutes | The source of a split's child had read the import's record, but not the bucket's root. | It reads both. `TestFetchOnNodeThatLacksRootConfig` |
| A finished import was reported as stopped, twice | A second worker overwrote the final progress with an earlier one. | The result has its own entry. `TestLateProgressKeepsResultOfImport` |
| An index of -1 in `peer.Call`, twice | A move removed a source between the listing of its overdue values and their resolution. This one needs no import. | `peer.Call` returns an error. `TestOverdueValueOnNodeThatIsNoSource` |

Each test fails without its fix. A new seeded test needs hundreds of repetitions before it is a safe part of CI.
