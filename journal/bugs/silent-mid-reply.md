# ClusterApi waited for ever in the middle of a reply

**Found by** an independent test of the Java client, with a relay that passed a reply's first packet and then nothing.

**How it showed.** `status()` had not returned after 75 s, although two other nodes served. The Kafka sink makes that call in `put`.

**Cause.** The time-out of Java's `HttpRequest` ends when the headers have come.

**Fix.** The whole exchange has the deadline, and is cancelled when that passes.

**Cost.** A reply that takes over 15 s to download is now given up.

**Test.** `ClusterApiTest.aNodeThatGoesSilentInMidReplyIsGivenUp`, which times out with the released client.

**Commit.** `7e0762c`.
