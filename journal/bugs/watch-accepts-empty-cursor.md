# `watch --cursor ''` begins now

**Fixed.** An independent test of fbce5825 saw it, without a script. A script with an unset variable skipped every change since
its last run, with exit code 0.

**Cause.** The empty value was the flag's default.

**Fix.** An empty `--cursor` is refused, unless `--from-beginning` is given. So is an empty `--cursor-file`.

**Cost.** A script that passes an empty cursor in its first run must omit the flag.

**Test.** `TestWatchRefusesEmptyCursor`.
