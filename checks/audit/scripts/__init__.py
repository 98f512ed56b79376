"""What a run does to its loaded cluster. A script waits for states, so a slow machine only makes it longer."""

from collections.abc import Callable

from audit.faults.stage import Stage
from audit.plan import Plan
from audit.scripts import catalog, faults, growth, overload, pairs, scaling, sessions, steady, upgrade

SCRIPTS: dict[str, Callable[[Stage, Plan], None]] = {
    "faults": faults.play,
    "overload": overload.play,
    "scaling": scaling.play,
    "growth": growth.play,
    "catalog": catalog.play,
    "steady": steady.play,
    "sessions": sessions.play,
    "every-pair": pairs.every_pair,
    "pairs-amid-changes": pairs.amid_changes,
    "rolling-upgrade": upgrade.one_at_a_time,
    "stopped-upgrade": upgrade.all_at_once,
}
