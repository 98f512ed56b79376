"""Counts the pulses of meters in persistent MQTT sessions through cuts, pauses and losses of power."""

import json
import time

from audit.faults import cuts, processes
from audit.faults.stage import Stage
from audit.job import LATENESS_S
from audit.load.calls import read_results
from audit.load.meters import TOPIC, pulsing
from audit.load.orders import order
from audit.plan import Plan
from audit.record import Metered, Promised
from audit.scripts import faults

FAULTS = [
    cuts.cut,
    cuts.cut_one_way,
    cuts.cut_all,
    cuts.cut_flapping,
    processes.pause,
    processes.power_loss,
    processes.power_loss_all,
]
KINDS = [fault.__name__ for fault in FAULTS]
STREAM = {
    "columns": {"ts": "TIMESTAMP", "meter": "BIGINT", "wh": "BIGINT"},
    "time": "ts",
    "key": ["meter"],
    "lateness": f"{LATENESS_S}s",
    "mqtt": [{"topic": TOPIC, "csv": ["wh"], "time": "arrival"}],
}
TASK = {
    "sql": "SELECT meter, SUM(wh) AS wh"
    " FROM TUMBLE(TABLE pulses, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, meter",
    "contract": {"quality": "exact", "ceiling": "1m"},
    "retain": "24h",
}


def play(stage: Stage, plan: Plan) -> None:
    stage.recorder.add(Promised(["pulses sent again"]))
    manifest = json.dumps({"streams": {"pulses": STREAM}, "tasks": {"metered": TASK}}).encode()
    order(stage.clients.urls, stage.recorder, "POST", "/v1/apply", manifest, [200])
    read_results(stage.victim().url, "metered", "from=first&limit=1")
    end = time.time() + plan.seconds
    with pulsing(stage.clients.urls, stage.recorder, plan.seed):
        for fault in stage.random.sample(FAULTS, len(FAULTS)):
            stage.inject(fault)
        faults.until(stage, plan, end)
    # An arrival time may be a second ahead.
    reply = read_results(stage.victim().url, "metered", f"from=first&until={int(time.time()) + 3}")
    stage.recorder.add(Metered(**vars(reply)))
