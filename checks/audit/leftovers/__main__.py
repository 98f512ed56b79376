"""`python3 -m audit.leftovers`: each case forms a cluster of 0.3.0, and upgrades it."""

import argparse
import sys
import time
from contextlib import closing
from pathlib import Path

from audit.graphs.cluster import Cluster
from audit.graphs.judge import say
from audit.leftovers import logs, plans
from audit.leftovers.user import User
from audit.load.bulk import SURETY
from audit.rig import network, sandbox

# With the heap that each needs.
CASES = {
    "spills": (logs.spills, "-Xmx200m"),
    "halts": (logs.halts, "-Xmx2g"),
    "plans": (plans.wrong_plans, "-Xmx512m"),
    "readers": (plans.rows_passed_on, "-Xmx512m"),
    "windows": (plans.wrong_plan_in_windows, "-Xmx512m"),
    "doubts": (plans.unprovable_rows, "-Xmx512m"),
    "index": (plans.shared_index, "-Xmx512m"),
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m audit.leftovers", description="Upgrades faulty clusters.")
    parser.add_argument("--from", dest="old", required=True, help="the launcher of release 0.3.0")
    parser.add_argument("--to", dest="new", default=SURETY, help="the launcher to upgrade to")
    parser.add_argument("--only", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--out", type=Path, default=Path("target/audit") / time.strftime("%Y%m%d-%H%M%S"))
    parser.add_argument("--sandboxed", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.sandboxed:
        sys.exit(sandbox.run_again_inside(options.old, options.new))
    sandbox.enter()
    network.create_bridge()
    for number, name in enumerate(options.only):
        case, heap = CASES[name]
        out = options.out.resolve() / name
        say(f"{name}, with logs in {out}")
        hosts = range(3 * number + 1, 3 * number + 4)
        with closing(Cluster(options.old, hosts, out, "init", java_options=heap)) as cluster:
            case(User(cluster, options.new))
    say("all passed")


if __name__ == "__main__":
    main()
