"""What a cluster must show that was restored from a backup of a run."""

import time
from contextlib import closing

from audit.graphs.check import breaches, changed_verdicts
from audit.graphs.cluster import Cluster
from audit.graphs.grid import Grid, note_saved
from audit.graphs.judge import Judge, say
from audit.graphs.relations import Saved
from audit.graphs.run import Backup, Run
from audit.waiting import PATIENCE_S


def check_restored(cluster: Cluster, run: Run, backup: Backup) -> int:
    """Returns how many checks failed."""
    say(f"restored {backup.directory.name}")
    judge = Judge(cluster)
    tasks = {task["name"] for task in cluster.status()["tasks"]} & run.applied.keys()
    judge.report("lost tasks", (backup.results.keys() & run.graph.tasks.keys()) - tasks)
    reloaded = time.time()
    with closing(Grid(cluster.urls, 0, Saved(), fill_tables=False)) as grid:
        # Only a resend tells which of the later rows the backup has.
        resent = grid.send_again(run.grid.batches)
        judge.catch_up(tasks, every_task=True)
        grid.finish(PATIENCE_S)
    pairs = zip(run.grid.batches, resent, strict=True)
    changes = (changed_verdicts(first, again, promised=first.received < backup.began) for first, again in pairs)
    judge.report("restored readings", (each for found in changes for each in found))

    for name, results in judge.whole.items():
        unmarked = [[each] for each in results if each["window_end"] < reloaded and "gap" not in each["quality"]]
        judge.report(f"{name} outside the gap", breaches(run.applied[name], unmarked))
        judge.readings[name].append(backup.results.get(name, []))
    run.saved.clear()
    for batch in resent + grid.batches:
        note_saved(batch, run.saved)
    judge.check_results(run.applied)
    return judge.failed
