# A burst of open files could halt a node

**Found by** reading [the notes on open files](ports-and-replies.md#open-files).

**How it showed.** It did not, on real processes. Under `ulimit -n 1024` with 1,000 clients connecting, a node went from 129 files of its own to 538 in one try and to 929 in another.
On a busy machine that took seconds, and the released build closed connections in time. So the tests inject the two errors, in the words that the JDK was seen to use when out of files.

**Cause.** Room is made after a count, and an `open` that came before it was fatal. Two more faults stood behind that one. With no descriptor left the JDK cannot count, and throws an
`InternalError`, which ended the counting for good. And the counting thread also waited for the status, which can wait for a loop that needs a file.

**Fix.** A file operation that finds no descriptor is tried again for 15 s. A count that fails is taken as the limit, so connections are closed. The status log no longer blocks that thread.

**Cost.** A node whose own files exceed the limit stalls for 15 s before it halts.

**Tests.** `HostDiskTest.aFileIsOpenedOnceADescriptorIsFree` and `AdmissionTest.connectionsMakeWayEvenWhenNoFileIsLeftToCountWith`. The change to the status log has none.
