# Nodes near their connection limit never recover

Found by an independent model-run test at scale.

**Symptom.** Six nodes shared one processor and had room for 608 connections each. 3,400 phones started together, and 13 to 26% of their
requests still failed after 60 to 90 s. With a high limit, all succeeded within 30 s.

**Cause.** Each dial evicted an idle connection, often another phone's only one. That phone dialed up to four nodes, because they greeted
late, so each eviction caused several more. Admission saw no queue, and did not limit the accepts.

**Fix.** A node evicts connections that were used within 10 s at a rate of its limit per minute, and otherwise answers *busy*. With that
alone, 92% of the requests succeeded. A quiet client also closes the connections that it dialed for attempts that lost; 98.1 to 99.4% then
succeeded, on a busy machine.

**Cost.** At the limit, a new client is refused more often.

**Test.** `TestPhonesRecoverNearTheConnectionLimit` in `test/bulk` has a tenth of the phones, in virtual time. Without the fix, about 12% of its
reads fail, and none with a limit of 4,000.

## Two further causes

Repeated runs still ended at 78 to 99.6%, while the control with a high limit reached 100%.

| Cause | Fix | Test |
|---|---|---|
| A phone whose dialed hedge won kept its old connection too. The nodes stayed full and went on refusing, with about 97% success. | The winner replaces the overtaken connection, unless another request is on that. | `TestHedgeThatDialsReplacesThePhonesConnection` |
| A node yields before each accept. On a saturated processor, abandoned dials took most of those turns, and the accept queues held up to 1,300. | Closed connections are skipped without a turn. | `TestAbandonedDialsTakeNoAcceptTurn` |

The second fix alone left the 97%. With both, six of six runs reached 99.9 to 100% within 60 s, two of them at 1,800 requests a second instead of 1,400.

**Cost.** A quiet client may have to dial a node again that a hedge has overtaken.
