"""Runs plans side by side, each in its own sandbox, and checks each record."""

import json
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from audit.load.bulk import SURETY
from audit.plan import Plan
from audit.report import Report, check
from audit.rig.sandbox import UNSHARE

OVERTIME_S = 600


def run_all(plans: list[Plan], parallel: int, clock_error_s: float) -> list[Report]:
    for launcher in {SURETY} | {plan.old_launcher for plan in plans if plan.old_launcher}:
        subprocess.run([launcher, "--help"], stdout=subprocess.DEVNULL, check=True)  # A sandbox has no network.
    reports = []
    with ProcessPoolExecutor(parallel) as pool:
        runs = {pool.submit(_run_and_check, plan, clock_error_s): plan for plan in plans}
        for done in as_completed(runs):
            plan, report = runs[done], done.result()
            faults = sum(map(len, report.delays_s.values()))
            print(f"{plan.script}, seed {plan.seed}: {plan.size} nodes, {faults} faults, {report.failed} checks failed")
            print(*report.lines, sep="\n", end="\n" if report.lines else "", flush=True)
            reports.append(report)
    return reports


def _run_and_check(plan: Plan, clock_error_s: float) -> Report:
    out = Path(plan.out)
    out.mkdir(parents=True)
    command = [*UNSHARE, sys.executable, "-m", "audit.run", json.dumps(vars(plan))]
    limit_s = plan.seconds + OVERTIME_S * (1 if plan.script == "faults" and not plan.wide else 2)
    with (out / "faults.log").open("w") as log:
        run = subprocess.run(["timeout", "--foreground", "-sKILL", str(limit_s), *command], stdout=log, stderr=log)
    if run.returncode:
        return Report(failed=1, lines=[f"FAILED to finish: {out}", *(out / "faults.log").read_text().splitlines()[-8:]])
    return check(out / "record.jsonl", clock_error_s)
