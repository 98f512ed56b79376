# A reply that was longer than it said stalled a webhook

**Found by** an independent test of the clients. A receiver counted characters for `Content-Length`, not bytes. Every second delivery waited 30 s and was sent again. 0.3.0 went on.

**Cause.** Apache's client keeps the connection, spare byte included, and then skips the next status line as garbage.

**Fix.** A kept connection that has unread bytes is closed before the next request. Closing after every reply with a body is simpler, but would cost most sound receivers a TLS handshake for each delivery.

**Cost.** Up to a millisecond for each delivery.

**Test.** The case `Content-Length: 1` of `SendersTest.aStatusCountsThoughItsBodyHasNoClearEnd`, which failed before.
