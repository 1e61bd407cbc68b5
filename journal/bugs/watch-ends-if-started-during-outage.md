# A watch that started during an outage ended instead of retrying

Found by an independent model-run test of fbce5825: `applications/watch-ends-if-started-during-outage`. `Client.Watch` returned `ErrUnavailable` after 3 s.

**Cause.** The watch looked its bucket up once before the first round, and returned any error.

**Fix.** That lookup is deleted. The first round performs it, with the retries and the final codes of every round.

**Cost.** A watch with wrong addresses no longer ends. It reports each attempt to `OnRetry`.

**Test.** `TestWatchThatStartsDuringOutageRetries`.
