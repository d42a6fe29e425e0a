# A post with an unknown transfer coding stored an empty message

**Found by.** An independent tester (a model).

**How it showed.** `Transfer-Encoding: identity` without `Content-Length` got 201, and the peer received no bytes.

**Cause.** Beast reports no body for such a request, and the server never read the header. For `gzip, chunked` it removes only the
chunks.

**Fix.** Any `Transfer-Encoding` but a single `chunked` gets 400. Reading the parser also showed that it merges a trailer's fields
into the header, so a trailer could set `Idempotency-Key`; the headers are now copied before the body.

**Test.** `RequestGuardTest.RefusesEveryTransferCodingButChunked` and `IgnoresTrailerFields`; the case
`guard-transfer-encoding-empty`.
