# B19: an exact task gave approximate results

**Found by** the design review, and an independent test of graphs.

**How it showed.** An input was made exact, and a new exact reader with a window over it was `approximate` for that long.

**Cause.** Only present contracts were checked. The same held at second hand, and for a running reader that gave up `inherit`.

**Fix.** A task keeps its last approximate contract. `InexactHistory` follows that through the windows of readers. A new reader starts after it, and a running one inherits until then. It goes by contracts and not by labels, so a reader also waits for a fallback that was declared and never used.

A reading of that fix found one more way. A manifest that listed the reader first started it before its input's contract had changed. Running tasks are now changed before any is added.

**Test.** `InexactHistoryTest`.
