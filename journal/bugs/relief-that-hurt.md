# Relief handed work to a replica that was loading

## The problem

At 4 million readings a second, restarts made results 13 to 27 s late. A restart makes nodes busy, so it can itself start an overload. The controller then left a task to each partition's first replica,
and the other two dropped their windows at once. For a third of the partitions the first replica was the one that had restarted.

Reading the code showed two more ways to the same end. A source that is loading answers "no rows yet", just as a starved one does. So a replica that had begun to take over gave up when the source came back,
and if the source was back within 3 s, none began.

## Options

| option | verdict |
| --- | --- |
| The controller takes no step while a node is cold. | It leaves restarts after the step, and bars relief when it is needed most. |
| Replicas copy from the first that the control state does not call cold. | That is by node, and a survey old. A part also loads after a shortage of heap, a promotion or an earlier relief. |
| **Ask the source.** | Chosen. It knows, for each task and partition. |

Each read of a lightened task's rows now goes with the question whether the source has loaded. A replica drops its window only on a yes, or on rows that it has not passed. Three seconds of no count as three seconds out of reach.
A source that has never caught up says yes if it has made a slide and is not behind the asker. Otherwise a task that was starved from its start would load again and again.

The other two were not built. `LoadingSourceTest` has both orders of restart and relief. In each, the task made no progress to speak of in 20 s before.

Its first version passed by luck. Higher priorities filled the loaded nodes, so on nine seeds of twelve the task stood still for want of CPU. With room for it there, both cases pass on three seeds, and all six fail if the source always says yes.

## Cost

One small call a slide for each copying replica, only in an overload. While a source loads, up to three replicas load side by side.

The run at 4 million was not repeated.
