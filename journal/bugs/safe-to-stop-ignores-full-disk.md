# `safe-to-stop` passed although a remaining source refused all uploads

Script: `maintenance/safe-to-stop-ignores-full-disk`. An independent test of `fbce5825` found it.

The check counted a voter on a nearly full disk. It now answers no if the stop takes away a partition's quorum of sources with space. A partition that already has none does not block the stop, because the operator may be about to replace a disk.

Test: `TestCheckStopCountsOnlyCurrentVoters`.
