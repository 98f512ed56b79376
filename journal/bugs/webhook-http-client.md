# Webhooks stalled on ordinary receivers (B84)

Independent tests of standards found stalls on a receiver that speaks HTTP/1.0, one that answers 204 with a length, and one whose first address is dead.

**Cause.** All three are ways of the JDK's HTTP client, and none has a setting.

**Fix.** Apache's HttpClient, with its retries, redirects, cookies and TLS upgrade turned off. A new connection for each request would have cured only the first.

**Cost.** Three more jars, and about a millisecond a request to check that the kept connection is open.

**Test.** `SendersTest.aReplyEndsWhereHttpSaysItDoes`. The dead address has none, since it needs a resolver of its own.
