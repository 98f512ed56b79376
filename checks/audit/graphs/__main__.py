"""`python3 -m audit.graphs`: a run of faults and changes, and then a restore of one of its backups."""

import argparse
import random
import sys
import time
from contextlib import closing
from pathlib import Path

from audit.graphs.cluster import Cluster
from audit.graphs.judge import Judge, say
from audit.graphs.receiver import Receiver
from audit.graphs.restore import check_restored
from audit.graphs.run import Run
from audit.load.bulk import SURETY
from audit.rig import network, sandbox


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit.graphs", description="Checks random graphs under faults.")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--tasks", type=int, default=8, help="at the start; each round adds two")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--launcher", default=SURETY)
    parser.add_argument("--out", type=Path, default=Path("target/audit") / time.strftime("%Y%m%d-%H%M%S"))
    parser.add_argument("--sandboxed", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.sandboxed:
        return sandbox.run_again_inside(options.launcher)
    sandbox.enter()
    network.create_bridge()
    out = options.out.resolve() / f"graphs-{options.seed}"
    say(f"seed {options.seed}, with logs in {out}")
    with closing(Cluster(options.launcher, range(1, options.nodes + 1), out, "init")) as cluster:
        judge = Judge(cluster)
        with closing(Run(cluster, judge, Receiver(), options.seed)) as run:
            run.play(options.tasks, options.rounds)
    failed = judge.failed
    if backup := run.any_backup():
        restoring = ["restore", str(backup.directory)]
        with closing(Cluster(options.launcher, range(101, 104), out / "restored", *restoring)) as cluster:
            failed += check_restored(cluster, run, backup)
    print(f"{failed} failed")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
