# What 200 new tasks cost the running ones

**Applying them now delays Voltline's results by 182 to 243 ms, where it was 286 to 1,074. Deleting them got worse in the same runs, at 445 to 513 ms, and the change that is meant to cure that has not been timed.** The target is 400 ms.

## The causes

[The trial](new-tasks-on-trial.md) had left 1.3 to 6.9 s. This time every step of over 25 ms was logged with its stack, on nodes of one core.

1. **The long stalls were holds.** One run had results 15 s late, and its status said that they waited for the backlog of held seconds. A stall of a second had started the hold. The untraced 6.9 s was probably the same. A writer now ends its hold as soon as it has passed the second.
2. **The main loop decoded the new map**, for 140 to 190 ms, and its leaders passed for silent. A control node asks its peers for the state too, and decoded their replies even when its own replica had answered.
3. **The roots' loop** decoded the manifest (100 ms) and the change (200 ms), and drafted 20 deletions in one step (300 ms).
4. **Each filter had its own pass**, through the general evaluator. That was 10% of all samples, and much garbage. Collections took up to 60 ms.
5. Starting six more ranges went through the whole map again, every 25 ms.

## What changed

| cause | change | other options |
| --- | --- | --- |
| 2, 3 | Methods that carry the catalog are encoded and decoded on a loop of their own. A reply that has lost its race is not decoded. | The controller's loop may be planning for a second, and subscribers' loops are on a result's path. Going by size alone would send large rows the long way too. |
| 3 | Deletions are drafted on the controller's loop. A command of over 64 KB is committed clear of the close, unless results wait for it. | Decoding a command before it is applied needs a second form of every entry in memory. |
| 4 | A filter that only bounds the measured value is cut from the unfiltered counts, which copies whole buckets. | One pass for all filters would share only the reading of the block, which is a tenth of the cost. Answering from the unfiltered tree would spare the rings too, but needs new proofs of rank error. |
| 5 | They wait in a queue. | |

Any other filter still has its own pass. **The benchmark's filters are all of the kind that is cut**, so other tasks will take more CPU, and fewer of them will fit.

## Figures

`bench events --kinds tasks --faults 1 --window 60 --fill 0 --settle 30 --node-cores 2` on `wild` at 400,000 plugs, trained, on a quiet machine, beside two other clusters on one disk. The builds took turns. Both had the shorter holds. No answer was wrong, and no on-time reading refused.

| worst delay of the running tasks, ms | `f0e9383d` | with all but the commit clear of the close |
| --- | --- | --- |
| applying | 1,074, 609, 286 | 236, 243, 182 |
| deleting | 270, 258, 216 | **488, 513, 445** |
| changes of leader | 11, 10, 8 | 14, 12, 9 |

The changes were not timed one by one.

In each run only one result was over 320 ms, and it came about when the deletions began. In the one run whose log shows it, that commit was decoded for 150 ms, just as the second closed. The results before it took up to 240 ms, probably because the new tasks now fit, and so had become the running ones' equals.
Hence the commit clear of the close. Only the simulation has shown that it does so. It makes a large `apply` or deletion up to 0.6 s slower.

**With no cores to spare it is still far off.** Three untrained nodes and the sender shared four cores of a busy machine, with 100,000 plugs and every change. Applying cost 1,728 ms and deleting 700, and the deletions took 14 s.
With one core each, and before the last change, it was 2,129 and 2,691 ms, where the old build had given 1,924 and 680 with 150,000 plugs. These are single runs, and the machine's load differed between them.

## What is left

- Leaders still change while both cores are full, though no step of a main loop is among the slowest any more.
- A deletion's patch holds its stream's whole entry, with every task's counts.
- A status of 200 tasks is one step of the roots' loop, and so is the first half of a survey's draft. Each took 100 to 340 ms on one starved core.
- Every ring, and each task's globals and results, is forced at every survey: 1,000 files a node.
