# The redirect of a browser's overwrite

## Problem

Before a write replaces a version, the gateway checks that its client still waits: it sends the first bytes of the response, and
waits for their acknowledgement. A browser takes a response that is truncated there for status 200, so it gets no such probe unless
CORS would fail that response. A request that a page had abandoned could therefore arrive late and undo the page's next write.
`TestLostCloseOfBrowserIsNoticed` showed that.

## Options

| Option | Result |
|---|---|
| Probe a browser too | A crash of the gateway can look like success. |
| Order requests by `x-amz-date` | It has whole seconds, hosts share access keys, and URLs are signed early. |
| Redirect with a MAC of the version | Correct, but the second request may reach any gateway, so all need one key, also while it is replaced. |
| Redirect with a plain digest of the version | Chosen. |

A browser that follows the redirect was waiting after the version had been read, so that version is not one of its later writes. If
the second request is delayed instead, the version has changed, and it gets another redirect that nobody follows.

A MAC would add nothing. The request is already authorized, and a client that forges the digest only gives up the protection of its own
request, as it could by omitting `Origin`.

The cost is one more round trip and a second upload of the body, for overwrites only. It was not timed.

## What the digest covers

| Request | Digest of |
|---|---|
| PutObject, a form, CopyObject, UploadPart, DeleteObject, CompleteMultipartUpload | the version of the key or part |
| DeleteObjects | the versions of all its keys |
| AbortMultipartUpload | the versions of the parts |
| CreateBucket, DeleteBucket, a change of settings | the ID and version of the newest config with that name |

## Wrong guesses

- The first version put the redirect beside the probe of objects and of settings. Complete, Abort, CreateBucket and DeleteBucket reach
  the probe by other paths, which succeed without a check for a browser. Each of the four still undid a later request on real
  processes. `browser_command_test.go` in `test/s3` fails on that version.
- The redirect was expected to need more for a cross-origin page. Chromium follows it with a body of 9 MiB, for a PUT and for a form
  (`TestChromiumFollowsRedirectOfCrossOriginOverwrite`).
