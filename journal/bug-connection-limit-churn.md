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
