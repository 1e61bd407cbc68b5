# The test of two slow disks failed in 1% of its runs

Loops found it: `TestWriteSucceedsWithTwoSlowDisks` failed 11 of 1,310 runs. Each fsync took 0 to 2 s at random, so one in progress and the write's own could exceed the timeout on both disks.

Each now takes 1.4 s, and 800 of 800 runs pass. A second reader checked that this is as strict: two fsyncs always fit, and three, which fitted in about half of the earlier runs, never do.
