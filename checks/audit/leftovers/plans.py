"""Tasks that 0.3.0 answers wrongly. After the upgrade each must be right, or fail aloud."""

import random
from statistics import median_low

from audit.leftovers.user import COLUMNS, User, expect, tumble

MINUTE = f"FROM {tumble(60)} GROUP BY window_end, home"
JOULES = "INTEGRAL(load, INTERVAL '5' MINUTE) AS joules"
WRONG = {
    "namesake": 'SELECT home, top FROM "peak"',
    "unread_integral": f"""
        WITH plugs AS (SELECT window_end, home, plug, {JOULES} {MINUTE}, plug),
             fleet AS (SELECT window_end, COUNT(*) AS n FROM plugs GROUP BY window_end)
        SELECT plug, n FROM plugs JOIN fleet USING (window_end) WHERE joules > 0""",
    "joined_key": f"""
        WITH homes AS (SELECT window_end, home, COUNT(*) AS plugs, ROUND(SUM(load)) AS kw {MINUTE}),
             bands AS (SELECT window_end, kw, COUNT(*) AS n FROM homes GROUP BY window_end, kw)
        SELECT h.home, CAST(b.kw / 2 AS DOUBLE) AS half
        FROM homes AS h JOIN bands AS b ON h.window_end = b.window_end AND h.plugs = b.kw""",
    "hidden_failure": "SELECT home, COUNT(*) AS n FROM shares GROUP BY window_end, home",
}
# In a minute in which only the first of three plugs reports.
TRUTH = {
    "namesake": [[1, 11]],
    "unread_integral": [[1, 3], [2, 3], [3, 3]],
    "joined_key": [[1, 0.5]],
    "hidden_failure": "query_failed",
}


def wrong_plans(user: User) -> None:
    user.declare(columns=COLUMNS | {"load": "DECIMAL(9,3)"})
    user.add(Peak=f"SELECT home, MAX(plug) AS top {MINUTE}")
    user.add(
        peak=f"SELECT home, MAX(plug) + 10 AS top {MINUTE}",
        shares=f"SELECT home, plug, {JOULES}, CAST(COUNT(*) FILTER (WHERE load > 0) AS DOUBLE) / COUNT(*) AS lit"
        f" {MINUTE}, plug",
        **WRONG,
    )
    user.start_clock()
    user.save([(0, 1, plug, 1) for plug in (1, 2, 3)] + [(60_000, 1, 1, 1), (120_000, 1, 1, 1)])
    user.seal(120)
    for name, truth in TRUTH.items():
        answer = user.result(name, 120)
        expect(f"0.3.0 has wrong rows for {name}, in {answer}", isinstance(answer, list) and answer != truth, True)

    user.upgrade()
    user.seal(180)
    user.expect_result("peak", 180, [[1, 11]])
    for name in WRONG:
        user.expect_result(name, 180, "query_failed")

    user.add(**{f"{name}_again": sql for name, sql in WRONG.items()})
    user.save([(600_000, 1, plug, 1) for plug in (1, 2, 3)] + [(660_000, 1, 1, 1)])
    user.seal(720)
    for name, truth in TRUTH.items():
        user.expect_result(f"{name}_again", 720, truth)


def rows_passed_on(user: User) -> None:
    """A failure that 0.3.0 hid is over by the upgrade, but its rows are still in a reader's window."""
    user.declare()
    user.add(
        hiding=f"SELECT home, plug, {JOULES}, CAST(COUNT(*) FILTER (WHERE load > 0) AS DOUBLE) / COUNT(*) AS lit"
        f" {MINUTE}, plug",
        sound=f"SELECT home, plug, {JOULES}, AVG(load) AS mean, COUNT(*) AS n {MINUTE}, plug",
    )
    for name in ("hiding", "sound"):
        user.add(**{f"of_{name}": f"SELECT home, SUM(joules) AS j FROM {tumble(300, name)} GROUP BY window_end, home"})
    user.start_clock()
    user.save([(ms, 1, plug, 1) for ms in (0, 120_000, 180_000, 240_000) for plug in (1, 2)] + [(60_000, 1, 1, 1)])
    user.seal(180)
    user.expect_result("hiding", 180, [[1, 1, 60, 1], [1, 2, 60, 1]])

    user.upgrade()
    user.seal(300)
    expect("gaps", [user.has_gap(name, 300) for name in ("of_hiding", "of_sound")], [True, False])


def wrong_plan_in_windows(user: User) -> None:
    """Its one wrong result is counted by readers with a shorter step, before its next result can fail them."""

    def over(source: str, seconds: int, total: str = "SUM") -> str:
        window = f"HOP(TABLE {source}, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '{seconds}' SECOND)"
        return f"SELECT home, {total}(half) AS half FROM {window} GROUP BY window_end, home"

    user.declare(columns=COLUMNS | {"load": "DECIMAL(9,3)"})
    user.add(wrong=WRONG["joined_key"], unread=WRONG["joined_key"], sound=f"SELECT home, SUM(load) AS half {MINUTE}")
    user.add(longer=over("wrong", 20), shorter=over("wrong", 5))
    user.start_clock()
    user.save([(0, 1, 1, 1)])
    user.seal(70)
    user.expect_result("unread", 60, [[1, 0]])
    user.expect_result("longer", 70, [[1, 0]])
    user.expect_result("shorter", 70, [])

    user.upgrade()
    user.add(later=over("unread", 20), indirect=over("shorter", 10, "MAX"), of_sound=over("sound", 20))
    user.seal(90)
    for name, last in {"longer": 79, "shorter": 70, "later": 79, "indirect": 73, "of_sound": 70}.items():
        gaps = [end for end in range(71, 91) if user.has_gap(name, end)]
        expect(f"the gaps of {name}", gaps, list(range(71, last + 1)))


def unprovable_rows(user: User) -> None:
    """A partial sum may have wrapped, or an index been that of a deleted task. Neither leaves a trace."""

    def over(source: str, time: str = "window_time") -> str:
        return f"HOP(TABLE {source}, DESCRIPTOR({time}), INTERVAL '1' SECOND, INTERVAL '10' SECOND)"

    user.declare(columns=COLUMNS | {"plug": "VARCHAR"})
    user.add(
        shuffled=f"SELECT plug, SUM(load) AS n FROM {over('readings', 'ts')} GROUP BY window_end, plug",
        local=f"SELECT home, SUM(load) AS n FROM {over('readings', 'ts')} GROUP BY window_end, home",
        filtered=_outliers("'kitchen', 'loft'"),
    )
    user.add(of_filtered=f"SELECT home, COUNT(*) AS n FROM {over('filtered')} GROUP BY window_end, home")
    user.start_clock()
    user.save([(0, 1, "hall", 1), (19_000, 1, "loft", 5)])
    user.seal(20)
    user.expect_result("shuffled", 20, [["loft", 5]])
    user.expect_result("of_filtered", 20, [[1, 1]])

    user.upgrade()
    user.seal(50)
    # Partial sums are in doubt through the second that the clock was in.
    for name, last in {"shuffled": 30, "of_filtered": 29, "local": 20, "filtered": 20}.items():
        doubtful = [end for end in range(20, 51) if user.doubts(name, end) == ["miscounted"]]
        expect(f"the doubts of {name}", doubtful, list(range(21, last + 1)))


def shared_index(user: User) -> None:
    """Two filters print alike, so the second task is given the first one's index."""
    draw = random.Random(1)
    levels = {(home, room): draw.randrange(1_000) for home in range(100) for room in ("hall", "kitchen", "loft")}
    loads = {key: [level + 2 * second + draw.randrange(50) for second in range(130)] for key, level in levels.items()}

    def play(seconds: range) -> None:
        for second in seconds:
            user.save([(second * 1_000, home, room, own[second]) for (home, room), own in loads.items()])
            user.seal(second + 1)

    def truth(end: int) -> list[list[object]]:
        window = {key: own[max(0, end - 60) : end] for key, own in loads.items()}
        fleet = median_low(load for own in window.values() for load in own)
        return [[home, room] for (home, room), own in window.items() if room != "hall" and median_low(own) > fleet]

    user.declare(columns=COLUMNS | {"plug": "VARCHAR"})
    user.add(mistyped=_outliers("'kitchen, loft'"))
    user.start_clock()
    play(range(40))
    user.expect_result("mistyped", 40, [])
    user.add(corrected=_outliers("'kitchen', 'loft'"))
    recent = "HOP(TABLE corrected, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '10' SECOND)"
    user.add(often=f"SELECT home, COUNT(*) AS n FROM {recent} GROUP BY window_end, home")
    play(range(40, 58))
    answer = user.result("corrected", 58)
    expect(f"0.3.0 has wrong rows, in {answer}", isinstance(answer, list) and answer != truth(58), True)
    expect("0.3.0 gives its reader a gap", user.has_gap("often", 58), False)

    user.upgrade()
    play(range(58, 130))
    for end in range(59, 131):
        user.expect_result("corrected", end, truth(end))
    expect("its reader's gaps", [end for end in range(58, 70) if user.has_gap("often", end)], list(range(59, 68)))


def _outliers(rooms: str) -> str:
    window = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND)"
    return f"""
        WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS own FROM {window}
                       WHERE plug IN ({rooms}) GROUP BY window_end, home, plug),
             fleet AS (SELECT window_end, MEDIAN(load) AS usual FROM {window} GROUP BY window_end)
        SELECT home, plug FROM plugs JOIN fleet USING (window_end) WHERE own > usual"""
