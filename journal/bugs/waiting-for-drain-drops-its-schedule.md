# Waiting for a scheduled drain switched it at once

Script: `combinations/waiting-for-drain-drops-its-schedule`. Found by an independent model-run test of fbce5825.

**How it showed.** `node remove` advised `node drain` "to wait for it". That command dropped the drain's `--at +5h`.

**Cause.** A request without `--at` was the same as one with `--at now`.

**Fix.** Without `--at`, the command asks a running drain to keep its schedule, and prints that schedule. A node of fbce5825 ignores the field.

**Cost.** A script that starts a scheduled drain early needs `--at now`.

**Test.** `TestRepeatedDrainKeepsItsScheduleUnlessAtIsGiven`.
