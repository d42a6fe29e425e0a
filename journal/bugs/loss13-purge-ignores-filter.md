# A purge deleted the messages of every stream

**Found by.** An independent tester (a model).

**How it showed.** `curl -d stream=scratch .../v1/bulk/purge` answered 200 and deleted the expired messages of other streams.
`kestrel bulk purge PEER ++` did the same.

**Cause.** The routes read only the query, and nothing refused a body that a route does not use. In the second form, the argument
parser took `++` for the end of a subcommand, so the filter was empty.

**Fix.** The router refuses a body unless the route declares that it takes one. The parser's fault is that of the bracketed file
names (WRONG25), and has the same fix.

**Attempts and cost.** Reading the parameters from a form body was rejected: a JSON body would still be ignored. A client that
sends `{}` with a retry or a ping now gets 400.

**Test.** `RequestGuardTest.RefusesBodyOnRoutesThatTakeNone`; the cases `guard-purge-body-filter` and `guard-purge-plus-stream`.
