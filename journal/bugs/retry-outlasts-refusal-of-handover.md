# A client's retry outlasted the refusal of a slow handover

CI found it: `TestSlowFinalRoundReopensOriginInTime` measured 2.04 s against the promised 2 s, and then failed 6 of 161 runs. `fbce5825` passed 144 of 144; which change shifted the phase of the retries is not known.

**Cause.** The origin reopened after three quarters of `--max-refusal`, 1.5 s. A client whose retry budget is spent retries every 375 to 625 ms, so its write could wait for 2.125 s.

**Fix.** The origin reopens after two thirds, 1.33 s. The unchanged test then passed 355 of 355 runs.

**Cost.** The final round has 167 ms less by default. A fence still begins only once a round takes under half of the refusal.
