# The new HTTP client refused replies that the old one took

An independent test of the fix for B84 had a receiver answer 200 with `Content-Length` twice, and another with `Transfer-Encoding: identity`. The webhook repeated its first delivery for ever. 0.3.0 went on.

**Cause.** Apache's client works out the body's length before it hands over the status, and throws if that is ambiguous. That guards a reader of bodies. A webhook reads none.

**Fix.** If the library cannot tell the length, `Poster` takes the status, reads no body and closes the connection. A list of tolerated headers would have missed the next one: `Content-Length: 2, 2` and `gzip, chunked` failed too.

**Cost.** Such a receiver gets a new connection for each delivery.

**Test.** `SendersTest.aStatusCountsThoughItsBodyHasNoClearEnd`.
