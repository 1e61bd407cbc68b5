# Client promises that conflict

The manual of `2fac5f8` made each of these promises. No code can keep it together with the other requirement in its section.

## `Timeout` bounds each request

Transfers must also [succeed on links down to 35 KB/s](../bugs/transfers-on-slow-links.md), while the cluster is healthy.

- A body of 250 KB is one request, and takes 7.1 s at that rate. It either outlasts a `Timeout` of 3 s, or always fails.
- 120 concurrent gets of 7 KB take 3.4 s of a link with 2 Mbit/s. In any order, the last ones outlast `Timeout` or fail. So size is no criterion.
- A request without a body shares its TCP connection with those, and its answer cannot overtake them. Every put starts with such a request,
  for its token. `Stat` and the bucket calls could keep the bound by failing beside a healthy cluster. That they wait too is a choice, not a necessity.

So the client's own bodies extend `Timeout`, but only while it has measured that they queue on its link, and no node has failed the request.
A context's deadline is never extended.

## A body that mismatches its checksum is never stored

The [default presigned uploads of the JavaScript SDK](../bugs/s3-client-defaults.md) must also work. Their URL carries the CRC32 of an empty body, and
the upload has another body. That request is a mismatch by definition, so the gateway either stores it or refuses every such upload.

The exception is that one value, in a version 4 URL with `x-amz-sdk-checksum-algorithm=CRC32`. Any other value is verified, and so is that one in a request that is not presigned.

## A copy within a bucket has no size limit

The same page also limited a copy with a new checksum to 5 GiB, and the code did so. Only its table of limits omitted that case.
The code is unchanged, and the table now names it. Every limit that the table had still gives its error.
