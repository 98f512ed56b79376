# No node started without `posix_fadvise` (B53)

**Found by** an independent test of standards and libraries, which hid that name on Linux. macOS lacks it.

**Cause.** `Libc` linked every function when it was loaded, though `PageCache` calls this one only on Linux.

**Fix.** A function that is absent now fails when it is called. That covers every function that the class links. It costs nothing.

**Test.** `LibcTest`. No Mac was tried.
