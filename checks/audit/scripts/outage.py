"""What must outlast a long loss of power on every node: a query's failure, kept messages and owed results."""

import json
import time
from typing import Any

from audit.faults.processes import crash, names
from audit.faults.stage import Stage
from audit.job import BRIEF, BRIEF_RETAIN_S, CHECKED, LATENESS_S, PROBED_STREAM, Task, manifest_of
from audit.load.calls import read_results
from audit.load.mqtt import publish_stray, read_kept
from audit.load.orders import order
from audit.load.text import as_csv
from audit.load.watcher import Watcher
from audit.record import Quotient, Reading, Resumed, TaskState
from audit.waiting import wait_until

OUTAGE_S = BRIEF_RETAIN_S + 5
BRIEF_LEDGER = Task("brief_ledger", BRIEF, "ledger", 1)
DIVIDED, QUOTIENTS = "divided", "quotients"
QUOTIENTS_SQL = (
    "SELECT home, 1000 / SUM(load) AS q"
    f" FROM TUMBLE(TABLE {DIVIDED}, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, home"
)
# One home reads zero in this slide of a manual clock, which stays there as long as the script wants.
BAD_SLIDE, BAD_HOME = 1_700_000_002, 7
QUERIES = ["rows=all", "rows=changes", "rows=none", "key=3", "share=0/2", "share=1/2"]


def play(stage: Stage) -> None:
    _post(stage, "/v1/apply", manifest_of({BRIEF: PROBED_STREAM}, [BRIEF_LEDGER]))
    _divide_by_zero(stage)
    _note_failure(stage, "failing", [BAD_SLIDE - 1, BAD_SLIDE])
    for node in stage.nodes:
        stage.recorder.add(publish_stray(node.url, f"streams/{CHECKED}/csv", f"{int(time.time())},1,1,41.5\n"))
    stage.recorder.add(publish_stray(stage.victim().url, "tele/plug/LWT", "Online"))
    stage.inject(long_outage)
    for node in stage.nodes:
        stage.recorder.add(read_kept(node.url))
    _note_failure(stage, "failing", [BAD_SLIDE])
    _advance(stage, BAD_SLIDE + 1 + LATENESS_S)
    _note_failure(stage, "running", [BAD_SLIDE, BAD_SLIDE + 1])


def long_outage(stage: Stage) -> str:
    crash(stage.nodes, lose_power=True)
    first = int(time.time()) + 1
    time.sleep(OUTAGE_S)
    restarted = time.time()
    stage.start(*stage.nodes)
    for node in stage.nodes:
        reply = read_results(node.url, BRIEF_LEDGER.name, f"from={first}&until={int(restarted)}")
        stage.recorder.add(Resumed(**vars(reply), first=first, until=int(restarted), restarted=restarted))
    return names(stage.nodes)


def _divide_by_zero(stage: Stage) -> None:
    streams = {DIVIDED: PROBED_STREAM | {"clock": "manual"}}
    tasks = {QUOTIENTS: {"sql": QUOTIENTS_SQL, "contract": {"quality": "exact", "ceiling": "1m"}}}
    _post(stage, "/v1/apply", json.dumps({"streams": streams, "tasks": tasks}).encode())
    _advance(stage, BAD_SLIDE - 1)
    readings = [
        Reading((slide - 1) * 1000, home, 1, 0 if (slide, home) == (BAD_SLIDE, BAD_HOME) else 1000)
        for slide in range(BAD_SLIDE - 1, BAD_SLIDE + 2)
        for home in range(40)
    ]
    _post(stage, f"/v1/streams/{DIVIDED}/readings", as_csv(DIVIDED, readings))
    _advance(stage, BAD_SLIDE + LATENESS_S)


def _note_failure(stage: Stage, right_state: str, slides: list[int]) -> None:
    for slide in slides:
        for query in QUERIES:
            reply = read_results(stage.victim().url, QUOTIENTS, f"from={slide}&until={slide}&{query}")
            stage.recorder.add(Quotient(**vars(reply), query=f"{slide} {query}", fails=slide == BAD_SLIDE))
    watchers = stage.clients.watchers
    tasks: dict[Watcher, dict[str, Any]] = {}

    def all_are_right() -> bool:
        for watcher in watchers:
            tasks[watcher] = next((each for each in watcher.view.get("tasks", []) if each["name"] == QUOTIENTS), {})
        return all(task.get("state") == right_state for task in tasks.values())

    wait_until(all_are_right)
    for watcher, task in tasks.items():
        stage.recorder.add(TaskState(watcher.latest.url, right_state, task.get("state", ""), task.get("cause") or ""))


def _advance(stage: Stage, now: int) -> None:
    _post(stage, f"/v1/streams/{DIVIDED}/clock", json.dumps({"now": now}).encode())


def _post(stage: Stage, path: str, body: bytes) -> None:
    order(stage.clients.urls, stage.recorder, "POST", path, body, [200])
