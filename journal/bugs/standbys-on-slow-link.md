# Many standbys on one slow link make almost no progress

**Open.** A review found it. [`imports/standbys-on-slow-link`](../../test/knownissues/testdata/imports/standbys-on-slow-link/run) shows it, as an expected failure of `TestScripts`. No fix has been tried.

- **Trigger:** 72 standbys copy one object of 2 MiB each over a link of 40 Mbit/s.
- **Got:** after 127 s, 600 MiB had been sent where 144 suffice, and 64 objects were missing. Before [the budgets](../designs/job-budgets.md), 70 were. Each is one run.
- **Control:** at 200 Mbit/s, objects of 4 MiB arrive in 26 s.
- **Likely cause, not shown:** each standby has its own chunk window and pacing, so together they overfill the link and repeat chunks.
