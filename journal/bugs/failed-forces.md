# After a failed force

## The problem

When `fsync` fails, Linux may keep the unwritten pages readable and mark them clean. The node exits, its supervisor restarts it, and it reads bytes that pass
their checksums but are not on the disk. Its next force succeeds, so it counts as a copy that it is not. Only the write-ahead log cut such a write off, and the manual told
the operator to reboot or remount. Under a supervisor, the node is back long before anyone reads that.

Reading the callers showed something worse. A feed's force that failed during the survey did not stop the node at all: `Async.orElse` took the exception for a
refusal, and left that feed out of the report. Now only a `SuretyException` is a refusal, in `Async.expected`, and anything else halts the node.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Cut every file back to its last force. | It needs the failing disk to work, and a live process. A node that is killed while its force hangs never hears of the failure. |
| Leave a marker, and refuse to start until the next boot. | The same, and it still needs an operator. |
| Evict the whole data directory at each start. | Sound, but every restart would read a day's window cold. |
| **Evict the file at the failure, and the newest 256 MiB of files at each start.** | Chosen. |

After `posix_fadvise`, reads show what the disk has. A gap is then ordinary damage, which checksums find and peers refill. Pages that are still dirty stay, and the next force writes them or fails.

## What is not known

No real device was made to fail. The tests fail the step after the force, and check with `mincore` that the file's clean page has left the cache.
A node that was killed inside a failing force, after writing over 256 MiB to other files, missed that file. So a start [now evicts them all](copies-that-were-not-safe.md).
