# Three checks had grown weaker

**Found by** a review of the tests that changed along with [the order of work](../bugs/low-priorities-crowd-out-a-high-one.md). All three are strict again (`6d0b3f39`), and the product needed no change.

| check | what was lost | now |
| --- | --- | --- |
| `OverloadTest` | Its slices went from 60 to 75 ms, so nothing ran at the old load, nor at 80 ms, where a task was known to fall back. | At 60 and 70 ms only the lowest priority may be late. At 80 ms the middle one may give way, but only in slides in which the lowest has, or is just catching up. |
| `LargeClusterTest` | A refused `subscribe` passed for a subscription that was ended. | The subscription must have been granted. |
| `CpuMeter` | It timed the control loop in place of the log's. | It times every loop but the workers, and takes its median from main loops alone. |

At 80 ms the workers are full. The lowest priority still gets those that are idle before a close, and is 5 to 20 s behind. The middle one then finishes just at its ceiling, and withholds rows in about one slide in twenty.

**Wrong guesses.** The test at 80 ms first allowed no slide out of order, and failed at the one in which the load ends and the lowest catches up. The other tests allow that slide too.
A version of `LargeClusterTest` that waited for a new result seemed to show a subscriber hanging. But its cut took two of the three control nodes, so there was no result to wait for.
