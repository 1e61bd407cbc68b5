# A paused node neither served nor restarted over a slow link

- **Script:** `paused-node-hangs-on-slow-link`, from a review of the resumption of heartbeat sessions. No release has the bug.
- **Symptom:** a node was paused for 65 s and returned with a round trip of 0.32 s. It still answered 503 after 75 s. fbce5825 served after 5 s.
- **Cause:** each refusal of its sessions took over 300 ms, and so counted as caused by the delay, although the prediction was a minute off. Partners keep such a session for an hour.
- **Fix:** a late refusal is ignored only if the partner's clock fits a prediction from within its round trip. The node serves after 5 s.
- **Limit:** it still waits if its prediction is off by about 0.6 s and every round trip exceeds 300 ms, or if every request takes over 0.6 s.
- **Test:** `TestRefusalOverSlowLinkEndsSessionOfPausedNode`, in e4dc75a0. It was removed with the resumption.
