"""Logs that 0.3.0 could not get through rightly."""

import json
import random
from collections import Counter

from audit.leftovers.user import START, User, expect, tumble
from audit.load.calls import call
from audit.waiting import wait_until

MOST_KEYS = 4_000_000


def spills(user: User) -> None:
    """A replica restarts beside open seconds, and then spills other bytes than its peers."""
    cluster, draw = user.cluster, random.Random(1)
    counts: Counter[int] = Counter()

    def save(times_ms: range, plugs: list[int]) -> None:
        rows = [(ms, 1, plug, draw.getrandbits(60)) for ms in times_ms for plug in plugs]
        user.save(rows)
        counts.update(row[2] for row in rows)

    def save_in_sparse_seconds(plugs: list[int], ms: int = 0) -> None:
        for at in range(200_000 + ms, 210_000, 2_000):
            save(range(at, at + 1), plugs)

    user.declare(remember="10s")
    user.add(counts=f"SELECT home, plug, COUNT(*) AS n FROM {tumble(600)} GROUP BY window_end, home, plug")
    user.start_clock()
    save(range(1), [*range(4_096)])
    save(range(500_000, 500_001), [517])
    save_in_sparse_seconds([*range(1_024, 1_124)])
    save_in_sparse_seconds([*range(300)])
    # Duplicates lengthen the log until it calls for a snapshot, and take no room.
    filler = [(ms, 1, plug, draw.getrandbits(60)) for ms in range(1_000, 2_000) for plug in range(4_000, 4_020)]
    counts.update(row[2] for row in filler)
    while not all(cluster.files("raft/snapshots/partition*")):
        user.save(filler)
    expect("all serve after the restart", cluster.restart([0]), True)
    # Plug 517 has sent a later second. Only at the restarted replica does plug 2048 then share a mark with plug 0.
    save_in_sparse_seconds([300, 517, 2_048, *range(3_072, 3_472)])
    save_in_sparse_seconds([*range(3_072, 3_472)], ms=1)
    for second in range(2, 42):
        save(range(second * 1_000, (second + 1) * 1_000), [*range(4_000, 4_040)])

    def have_parted() -> bool:
        spilled = [b"".join(file.read_bytes() for file in own) for own in cluster.files("feeds/*/spills/*.slides")]
        return all(spilled) and spilled[0] != spilled[1] == spilled[2]

    expect("one replica's spills differ", wait_until(have_parted), True)

    user.upgrade()
    user.seal(600)
    user.expect_result("counts", 600, [[1, plug, count] for plug, count in sorted(counts.items())])
    # With a peer gone, a result needs the replica that had parted.
    cluster.kill([1])
    user.save([(700_000, 1, 9_000, 1)])
    user.seal(1_200)
    user.expect_result("counts", 1_200, [[1, 9_000, 1]])
    # It would vote even if it had closed nothing, but it could not serve again.
    expect("all serve after another restart", cluster.restart([0, 1]), True)


def halts(user: User) -> None:
    """A split's child is full of keys when it has to import its parent's last second."""
    cluster = user.cluster
    user.declare()
    user.add(total=f"SELECT COUNT(*) AS n FROM {tumble(600)} GROUP BY window_end")
    user.start_clock()
    user.save([(0, 1, -plug, 5) for plug in range(1, 11)])
    user.declare(partitions=2)

    def has_split() -> bool:
        partitions = [entry for stream in cluster.status().get("streams", []) for entry in stream["partitions"]]
        return [entry["state"] for entry in partitions] == ["retired", "current", "current"]

    expect("the stream splits", wait_until(has_split), True)
    for second, first in enumerate(range(0, MOST_KEYS, 100_000), start=100):
        user.save([(second * 1_000, 1, plug, 5) for plug in range(first, first + 100_000)])

    def halts_at_the_close() -> bool:
        seal = json.dumps({"seal": START + 600}).encode()
        call(cluster.urls[0], "/v1/streams/readings/clock", 5, seal, "application/json")
        return cluster.halted() >= 2

    expect("0.3.0 halts", wait_until(halts_at_the_close), True)
    cluster.kill([0, 1, 2])
    cluster.start_dead()
    expect("0.3.0 halts again", wait_until(lambda: cluster.halted() >= 2), True)

    user.upgrade()
    user.expect_result("total", 600, [[MOST_KEYS + 10]])
