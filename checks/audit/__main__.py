"""The command line: `python3 -m audit`, from the folder `checks`."""

import argparse
import os
import random
import sys
import time
from dataclasses import replace
from pathlib import Path

from audit.faults.schedule import KINDS, usual_kinds
from audit.load import mqtt
from audit.load.clients import Clients
from audit.plan import Plan
from audit.report import Report, check, summarise
from audit.rig.sandbox import why_unavailable
from audit.scripts import sessions, upgrade
from audit.suite import run_all

CORES_A_RUN = 5


def faults(options: argparse.Namespace) -> list[Report]:
    kinds = options.only or [kind for kind in usual_kinds(options.wide) if kind not in options.without]
    seeds = range(options.seed, options.seed + (options.runs or options.parallel))
    return _play(options, [_plan(options, "faults", seed, kinds) for seed in seeds])


def contracts(options: argparse.Namespace) -> list[Report]:
    plans = []
    for seed in range(options.seed, options.seed + (options.runs or 1)):
        plans.append(replace(_plan(options, "overload", seed, []), size=3, wide=False, bulk_plugs=0))
        plans.append(replace(_plan(options, "scaling", seed, upgrade.KINDS), size=5, wide=True))
        plans.append(replace(_plan(options, "growth", seed, []), size=3, wide=False, bulk_plugs=0))
        plans.append(replace(_plan(options, "catalog", seed, []), size=5, wide=False, bulk_plugs=0))
        plans.append(replace(_plan(options, "steady", seed, []), size=5, wide=False, bulk_plugs=0))
        plans.append(replace(_plan(options, "sessions", seed, sessions.KINDS), size=3, wide=False, bulk_plugs=0))
    return _play(options, [plan for plan in plans if plan.script in options.script])


def pairs(options: argparse.Namespace) -> list[Report]:
    seeds = range(options.seed, options.seed + (options.runs or 1))
    return _play(options, [_plan(options, script, seed, []) for seed in seeds for script in options.script])


def upgrades(options: argparse.Namespace) -> list[Report]:
    plans = [
        replace(_plan(options, script, seed, upgrade.KINDS), old_launcher=str(options.old.resolve()))
        for seed in range(options.seed, options.seed + (options.runs or 1))
        for script in ("rolling-upgrade", "stopped-upgrade")
    ]
    return _play(options, [plan for plan in plans if options.script in (None, plan.script)])


def _plan(options: argparse.Namespace, script: str, seed: int, kinds: list[str]) -> Plan:
    return Plan(
        seed=seed,
        size=options.size or (5 if seed % 4 == 0 else 3),
        seconds=options.seconds,
        kinds=kinds,
        bulk_plugs=options.bulk_plugs,
        heap=options.heap,
        out=str(options.out.resolve() / f"{'seed' if script == 'faults' else script}-{seed}"),
        wide=options.wide,
        script=script,
    )


def _play(options: argparse.Namespace, plans: list[Plan]) -> list[Report]:
    if reason := why_unavailable():
        sys.exit(f"The audit cannot run: {reason}.")
    _need_paho_if(any(plan.wide or plan.script == "catalog" for plan in plans))
    print(f"seeds {plans[0].seed} to {plans[-1].seed}, with records and logs in {options.out}", flush=True)
    return run_all(plans, options.parallel, options.clock_error)


def _need_paho_if(wide: bool) -> None:
    if wide and mqtt.WHY_UNAVAILABLE:
        sys.exit(mqtt.WHY_UNAVAILABLE)


def drive(options: argparse.Namespace) -> list[Report]:
    _need_paho_if(options.wide)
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
    reports = [check(record, options.clock_error, options.faults) for record in options.records]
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
    loading.add_argument("--out", type=Path, default=Path("target/audit") / time.strftime("%Y%m%d-%H%M%S"))
    widening = argparse.ArgumentParser(add_help=False)
    widening.add_argument(
        "--wide", action="store_true", help="add MQTT, more SQL, shares, task changes and rebalancing"
    )
    local = argparse.ArgumentParser(add_help=False, parents=[loading])
    local.add_argument("--parallel", type=int, default=max(1, (os.cpu_count() or 1) // CORES_A_RUN))
    local.add_argument("--runs", type=int, help="each has the next seed (default: 1, or for faults, --parallel)")
    local.add_argument("--heap", default="1g", help="each node's memory cap")
    told = argparse.ArgumentParser(add_help=False)
    told.add_argument("--faults", type=Path, help="a line for each that you injected: START END cut|down|other URL...")
    top = argparse.ArgumentParser(prog="python3 -m audit", description="Checks Surety's promises under faults.")
    commands = top.add_subparsers(required=True)

    command = commands.add_parser("faults", parents=[local, widening], help="start clusters here and inject faults")
    command.add_argument("--only", nargs="+", choices=KINDS, metavar="KIND", help=", ".join(KINDS))
    command.add_argument("--without", nargs="+", choices=KINDS, metavar="KIND", default=[])
    command.set_defaults(action=faults)

    command = commands.add_parser("contracts", parents=[local], help="overload, skew, change and resize clusters here")
    scripts = ["overload", "scaling", "growth", "catalog", "steady", "sessions"]
    command.add_argument("--script", nargs="+", choices=scripts, default=scripts, help="default: all")
    command.set_defaults(action=contracts, size=None, wide=False)

    command = commands.add_parser("pairs", parents=[local], help="have two of seven nodes fail at once, here")
    scripts = ["every-pair", "pairs-amid-changes"]
    command.add_argument("--script", nargs="+", choices=scripts, default=scripts, help="default: both")
    command.set_defaults(action=pairs, size=7, wide=False)

    command = commands.add_parser("upgrade", parents=[local, widening], help="upgrade loaded clusters here")
    command.add_argument("--from", dest="old", type=Path, required=True, help="the older build's `surety` launcher")
    command.add_argument("--script", choices=["rolling-upgrade", "stopped-upgrade"], help="default: both")
    command.set_defaults(action=upgrades)
    for name in ("faults", "upgrade"):
        size = "default: 5 nodes if 4 divides the seed, else 3"
        commands.choices[name].add_argument("--size", type=int, choices=[3, 5], help=size)

    command = commands.add_parser("drive", parents=[loading, widening, told], help="load a cluster that you break")
    command.add_argument("--nodes", required=True, metavar="URL,...")
    command.add_argument("--patience", type=int, default=120, help="seconds to wait for recovery at the end")
    command.set_defaults(action=drive)

    command = commands.add_parser("check", parents=[checking, told], help="check records again")
    command.add_argument("records", nargs="+", type=Path)
    command.set_defaults(action=recheck)
    return top


if __name__ == "__main__":
    arguments = parser().parse_args()
    sys.exit(0 if summarise(arguments.action(arguments)) else 1)
