"""The command line: `python3 -m audit`, from the repository's root."""

import argparse
import os
import random
import sys
import time
from pathlib import Path

from audit.faults.schedule import KINDS, usual_kinds
from audit.load import mqtt
from audit.load.clients import Clients
from audit.report import Report, check, summarise
from audit.rig.sandbox import why_unavailable
from audit.run import Plan
from audit.suite import run_all

CORES_A_RUN = 3


def faults(options: argparse.Namespace) -> list[Report]:
    if reason := why_unavailable():
        print(f"Skipping the fault suite: {reason}.\n0 passed, 0 failed, 1 skipped")
        sys.exit(0)
    seeds = range(options.seed, options.seed + (options.runs or options.parallel))
    print(f"seeds {seeds[0]} to {seeds[-1]}, with records and logs in {options.out}", flush=True)
    plans = [
        Plan(
            seed=seed,
            size=options.size or (5 if seed % 4 == 0 else 3),
            seconds=options.seconds,
            kinds=options.only or [kind for kind in usual_kinds(options.wide) if kind not in options.without],
            bulk_plugs=options.bulk_plugs,
            heap=options.heap,
            out=str(options.out.resolve() / f"seed-{seed}"),
            wide=options.wide,
        )
        for seed in seeds
    ]
    return run_all(plans, options.parallel, options.clock_error)


def drive(options: argparse.Namespace) -> list[Report]:
    print(f"seed {options.seed}, with the record in {options.out}", flush=True)
    options.out.mkdir(parents=True, exist_ok=True)
    urls = options.nodes.split(",")
    clients = Clients(urls, options.out, options.seed, options.seconds, options.bulk_plugs, options.wide)
    print(f"loading for {options.seconds} s: inject faults now", flush=True)
    time.sleep(options.seconds)
    print("waiting for every node to serve", flush=True)
    clients.finish(options.patience)
    options.records = [options.out / "record.jsonl"]
    return recheck(options)


def recheck(options: argparse.Namespace) -> list[Report]:
    reports = [check(record, options.clock_error) for record in options.records]
    for line in (line for report in reports for line in report.lines):
        print(line)
    return reports


def parser() -> argparse.ArgumentParser:
    checking = argparse.ArgumentParser(add_help=False)
    checking.add_argument("--clock-error", type=float, default=0.5, help="seconds between our clock and the cluster's")
    loading = argparse.ArgumentParser(add_help=False, parents=[checking])
    loading.add_argument("--seed", type=int, default=random.randrange(10**6))
    loading.add_argument("--seconds", type=int, default=300, help="of load, in each run")
    loading.add_argument("--bulk-plugs", type=int, default=20_000, help="for `surety generate`; 0 for none")
    loading.add_argument("--wide", action="store_true", help="add MQTT, more SQL, shares, task changes and rebalancing")
    loading.add_argument("--out", type=Path, default=Path("target/audit") / time.strftime("%Y%m%d-%H%M%S"))
    top = argparse.ArgumentParser(prog="python3 -m audit", description="Checks Surety's promises under faults.")
    commands = top.add_subparsers(required=True)

    command = commands.add_parser("faults", parents=[loading], help="start clusters here and inject faults (as root)")
    command.add_argument("--parallel", type=int, default=max(1, (os.cpu_count() or 1) // CORES_A_RUN))
    command.add_argument("--runs", type=int, help="each has the next seed (default: as many as run in parallel)")
    command.add_argument("--size", type=int, choices=[3, 5], help="default: 5 nodes if 4 divides the seed, else 3")
    command.add_argument("--only", nargs="+", choices=KINDS, metavar="KIND", help=", ".join(KINDS))
    command.add_argument("--without", nargs="+", choices=KINDS, metavar="KIND", default=[])
    command.add_argument("--heap", default="1g", help="each node's memory cap")
    command.set_defaults(action=faults)

    command = commands.add_parser("drive", parents=[loading], help="load a new cluster while you inject the faults")
    command.add_argument("--nodes", required=True, metavar="URL,...")
    command.add_argument("--patience", type=int, default=120, help="seconds to wait for recovery at the end")
    command.set_defaults(action=drive)

    command = commands.add_parser("check", parents=[checking], help="check records again")
    command.add_argument("records", nargs="+", type=Path)
    command.set_defaults(action=recheck)
    return top


if __name__ == "__main__":
    arguments = parser().parse_args()
    if getattr(arguments, "wide", False) and mqtt.WHY_UNAVAILABLE:
        sys.exit(mqtt.WHY_UNAVAILABLE)
    sys.exit(0 if summarise(arguments.action(arguments)) else 1)
