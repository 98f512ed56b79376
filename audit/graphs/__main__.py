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


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit.graphs", description="Checks random graphs under faults.")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--tasks", type=int, default=8, help="at the start; each round adds two")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--launcher", default=SURETY)
    parser.add_argument("--out", type=Path, default=Path("target/audit") / time.strftime("%Y%m%d-%H%M%S"))
    options = parser.parse_args()
    out = options.out.resolve() / f"graphs-{options.seed}"
    say(f"seed {options.seed}, with logs in {out}")
    with closing(Cluster(options.launcher, options.nodes, options.port, out)) as cluster:
        judge = Judge(cluster)
        with closing(Run(cluster, judge, Receiver(options.port + 9), options.seed)) as run:
            run.play(options.tasks, options.rounds)
    failed = judge.failed
    if backup := run.any_backup():
        restoring = f"--restore={backup.directory}"
        with closing(Cluster(options.launcher, 3, options.port, out / "restored", restoring)) as cluster:
            failed += check_restored(cluster, run, backup)
    print(f"{failed} failed")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
