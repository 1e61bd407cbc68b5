# Bulk clients on a saturated bucket

**Problem.** In the read-back of the [1,000-machine run](../measurements/real-machines.md), clients with deep pipelines got 0 to 22 reads a second for minutes, from sources
that served 8,500 without admission.

## Causes

1. **The wait for the window made a request a retry.** A first attempt older than 200 ms was marked as one, and a saturated node refuses retries, after a delay.
   Once a pipeline's window was small, every request had waited that long. The delayed refusals then kept the window small.
2. **The window yielded to a queue that the nodes allow.** It aims at 200 ms above its base latency, but requests with a timeout of 10 s may queue for a second.
   A client that had measured the base latency before the queue formed shrank to one slot, and the later ones took its share.
3. **Ordinary requests shared a flow with bulk ones**, and always found it above their own limit.

## Options

`test/bulk` runs real dispatchers, transports and admission controllers in virtual time. Its scheduling and jitter are random, so counts vary between runs. Each cell is
the worst of 21 or 22 clients with 256 reads in flight, as a share of an equal split, from one run unless it is a range. The sources stayed over 95% busy in every row.

| cumulative changes | 30 s timeout | 15 s timeout, 2 s allowance | bulk, ordinary and forwarding clients mixed |
|---|---|---|---|
| none | 1% | 75% | 0% |
| the window's wait does not count as age | 2% | 81% | 0% |
| a long timeout allows a third of it for queueing, and its retries are not marked | 78% | 82% | 0% |
| a flow of their own for long timeouts | 82% | 72% | 12% |
| after the rewrite of the admission policy | 69-77% | | 2% |
| the window also grows by 2 per round trip | | | 22-32% |

**The suspect was only part of it.** Correcting the age alone changed nothing.

**Tried and removed:** a refused request keeps its slot, retries without budget and halves the window, as in TCP. Failures fell from 175,000 to 2,800, but the worst
client of the second column fell to 3%. The likely cause is that a request which has waited has under 10 s left, and loses its long queue.

## Real machines

Three one-core sources, 3 million thumbnails that exceed their caches, one connection per client with 512 reads in flight. Both clients ran against the new servers, once each for 10 to 12 s.

| clients | client | reads/s in all | worst client | median client |
|---|---|---|---|---|
| 22, 15 s timeout | old | 5,930 | 0 | 281 |
| | new | 5,310 | 189 | 231 |
| 48, and a 2 s allowance | old | 6,810 | 3 | 137 |
| | new | 7,110 | 14 | 143 |

An ordinary client beside them lost no read. With 48 clients, 3.5 s of work is in flight, and the split is still uneven over 12 s. The excess fails as overloaded, and the caller must back off.

**Wrong setups.** On 100,000 cached objects the sources serve 71,000 reads a second, and 22 clients starve nobody. With 240 clients some got no read, but the
generator was saturated, so that showed nothing. Where the generator was the likely limit, the new client read 43,000 to 45,000 a second against 50,000 to 52,000 (three alternating
runs); other changes to the client lay between those builds. Idle sources, as on 1,000 machines, were never reproduced.
