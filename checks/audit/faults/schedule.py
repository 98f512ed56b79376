"""Which faults a run injects, in what order."""

import itertools
import random
from collections.abc import Callable, Iterator

from audit.faults import clients, cuts, disks, moves, processes
from audit.faults.stage import Stage

Injection = Callable[[Stage], str]

WEIGHTS: dict[Injection, int] = {
    processes.kill: 4,
    processes.kill_all: 2,
    processes.kill_majority: 1,
    processes.power_loss: 2,
    processes.power_loss_all: 2,
    processes.pause: 6,
    processes.pause_long: 1,
    processes.pause_all: 2,
    processes.wrong_clock: 1,
    processes.wrong_clock_and_kill: 2,
    cuts.cut: 4,
    cuts.cut_one_way: 4,
    cuts.cut_bridged: 3,
    cuts.cut_all: 1,
    cuts.cut_two: 6,
    cuts.cut_flapping: 2,
    cuts.packet_loss: 3,
    disks.empty_disk: 2,
    disks.old_disk: 1,
    disks.old_disk_peer_down: 2,
    disks.machine_lost: 2,
    disks.corruption: 7,
    disks.full_disk: 2,
    disks.hung_disk: 2,
    disks.slow_disk: 1,
    disks.fault_in_recovery: 4,
    clients.slow_subscribers: 1,
    clients.vanished_subscribers: 1,
    clients.overload_http: 1,
    clients.overload_binary: 1,
}
WIDE_WEIGHTS: dict[Injection, int] = {moves.node_added_and_one_drained: 3}
KINDS = {injection.__name__: injection for injection in WEIGHTS | WIDE_WEIGHTS}
ONLY_WITH_NODES: dict[Injection, int] = {cuts.cut_two: 5, disks.old_disk_peer_down: 3}


def usual_kinds(wide: bool) -> list[str]:
    return [kind for kind, injection in KINDS.items() if wide or injection in WEIGHTS]


def schedule(seed: int, nodes: int, kinds: list[str]) -> Iterator[Injection]:
    """Deals from a shuffled deck, so that a long run meets every kind."""
    fitting = [KINDS[kind] for kind in kinds if ONLY_WITH_NODES.get(KINDS[kind], nodes) == nodes]
    deck = [injection for injection in fitting for _ in range((WEIGHTS | WIDE_WEIGHTS)[injection])]
    random.Random(seed).shuffle(deck)
    return itertools.cycle(deck)
