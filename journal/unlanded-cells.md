# Cells and flow control: built after `2fac5f8`, and not landed

That work aimed at speed on one-core machines, and also moved most packages. It failed the linter before any test ran, and was
then dropped, because correctness came first. The figures are from its own journal, and were not measured again.

| What it tried | What it measured |
|---|---|
| Cells: two copies of each partition on fixed partners, with one paced connection for both directions | On 27 one-core servers, packets per operation fell from 9.6 to 7.1, and the median machine from 52% to 43% busy. No part helped much alone. A read waited up to 12 ms longer. |
| Timer slack and fewer polls on one core | A server's CPU time fell from 159-200 to 141-147 ms per second. |
| Commits through io_uring | No gain once timer slack was in, so it was removed. |
| Moves that use only the CPU time that clients leave | A lower p99 during moves, and a move of 3,000 objects took about three times as long. |
| A shared flow-control package, several disks per node, temporary credentials, more client methods | Nothing recorded. |

Its changelog names two bugs that `2fac5f8` also has:

- [One failed poll declared a node dead](bug-one-failed-poll-declares-node-dead.md). That fix and its test were ported.
- [A conditional write that an overwrite overtook had an unknown outcome](bug-racing-conditional-writes.md). It was fixed anew.

The [README's example](bug-readme-example.md) and its check were ported too. Its other tests were not searched for further fixes.
