"""Trackers that sleep, skip numbers, or lose their counter or clock. None may go deaf, or wait for nothing."""

import json
import time

from ..api import path_of
from ..checks import longer_than_short
from ..record import Json, iso
from ..stage import FAR, IN, OUT, START_MS, YARD, Stage, alert, now_ms, story, trip, without

HOUR_MS = 3_600_000


def waits_briefly(stage: Stage, rows: list[Json]) -> None:
    """The check `short_waits` says how long is too long."""
    stage.send(rows)
    waits = stage.api.get("devices", "truck")["waits"]
    own_delay_s = stage.slowest_send_s if time.monotonic() >= stage.undelayed_until else 0
    stage.api.recorder.add("short_wait", story=stage.name, operator=stage.operator, waits=waits,
                           own_delay_s=own_delay_s)
    stage.waited_long = bool(longer_than_short(waits, own_delay_s))


def is_heard_again(stage: Stage, before: list[Json], after: list[Json]) -> None:
    """`after` is a visit that begins at its first position and ends at its seventh. A replay changes nothing."""
    stage.zone(YARD)
    stage.judged(before)
    stage.send(after)
    wanted = alert("enter", lon=IN[0], time=after[0]["time"][:19] + "Z"), alert("exit", lon=OUT[0], dwell_s=30)
    stage.expect(*wanted)
    stage.send(before + after)
    stage.expect(*wanted)


@story(6)
def sleeper_wakes(stage: Stage) -> None:
    stage.zone(YARD)
    stage.judged(without("seq", trip([IN] * 8, start_ms=now_ms() - HOUR_MS)))
    waits_briefly(stage, without("seq", trip([OUT] * 6, step_s=1, start_ms=now_ms() - 5000)))
    stage.expect(alert("enter"), alert("exit"))


@story(6)
def sleeper_has_a_backlog(stage: Stage) -> None:
    stage.zone(YARD)
    rows = without("seq", trip([OUT] * 8 + [IN] * 12 + [OUT] * 12, start_ms=now_ms() - 155_000))
    stage.judged(rows[:8])
    with stage.within(2.5):
        stage.send(rows[-1:])
        stage.send(rows[8:-1])
    stage.expect(alert("enter"), alert("exit", dwell_s=60, unobserved_s=0))


@story(70)
def counter_counts_by_ten(stage: Stage) -> None:
    stage.zone(YARD)
    rows = [{**row, "seq": row["seq"] * 10} for row in trip([OUT] * 12 + [IN] * 6, step_s=30)]
    stage.judged(rows[:12])
    waits_briefly(stage, rows[12:])
    stage.expect(alert("enter", 130))


@story(130)
def two_outages_are_never_filled(stage: Stage) -> None:
    stage.zone(YARD)
    for seq in (1, 101, 201):
        stage.judged(trip([OUT] * 6, seq))
    waits_briefly(stage, trip([IN] * 6, 301))
    stage.expect(alert("enter", 301))


@story(6)
def counter_is_stuck(stage: Stage) -> None:
    rows = [{**row, "seq": 0} for row in trip([OUT] * 8 + [IN] * 6 + [OUT] * 6)]
    is_heard_again(stage, rows[:8], rows[8:])


@story(6)
def counter_gets_stuck(stage: Stage) -> None:
    rows = trip([OUT] * 8 + [IN] * 6 + [OUT] * 6)
    is_heard_again(stage, rows[:8], [{**row, "seq": 8} for row in rows[8:]])


@story(6)
def counter_starts_at_every_waking(stage: Stage) -> None:
    rows = [{**row, "seq": n % 2} for n, row in enumerate(trip([OUT] * 8 + [IN] * 6 + [OUT] * 6))]
    is_heard_again(stage, rows[:8], rows[8:])


@story(9)
def clock_is_corrected_back(stage: Stage) -> None:
    first_ms = now_ms() // 1000 * 1000 - 55_000
    is_heard_again(stage, without("seq", trip([OUT] * 8, start_ms=first_ms - 40_000 + 9 * HOUR_MS)),
                   without("seq", trip([IN] * 6 + [OUT] * 6, start_ms=first_ms)))


@story(6)
def two_positions_with_one_time(stage: Stage) -> None:
    stage.zone(YARD)
    rows = [{**row, "time": iso(START_MS)} for row in without("seq", trip([
        (lon + n * 1e-6, lat) for n, (lon, lat) in enumerate([FAR] + [IN] * 6 + [FAR] * 6)]))]
    stage.judged(rows[:1])
    stage.send(rows[1:])
    stage.expect(alert("enter"), alert("exit"))


@story(6)
def silence_is_unobserved(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([IN] * 8, start_ms=START_MS) + trip([IN] * 6 + [OUT] * 6, 9, start_ms=START_MS + 8 * HOUR_MS + 70)
    for part in (rows[:8], rows[8:]):
        stage.judged(part + without("seq", [{**row, "device": "no-seq"} for row in part]))
    stage.claim("the exits", [each for each in stage.api.alerts() if each["type"] == "exit"],
                [{"dwell_s": 28_830.07, "unobserved_s": 28_765.1}] * 2)


@story()
def a_minute_of_silence_is_observed(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([IN] * 8, start_ms=START_MS) + trip([IN] * 6 + [OUT] * 6, 9, start_ms=START_MS + 95_000))
    stage.expect(alert("enter", 1), alert("exit", 15, unobserved_s=0))


def invalid_fixes(stage: Stage) -> None:
    stage.zone(YARD)
    words = [True, False, 0, "no", "false", "0", "SPS"]
    stage.send([{**row, "valid": word} for row, word in zip(trip([IN] + [FAR] * 6, step_s=300), words)])
    stage.expect(alert("enter", 1), alert("exit", 7))
    stage.claim("all are saved", len({row["seq"] for row in stage.api.pages("positions", "positions", limit=99)}), 7)


@story()
def invalid_fixes_decide_nothing(stage: Stage) -> None:
    invalid_fixes(stage)


@story(strict=True)
def invalid_fixes_decide_nothing_strictly(stage: Stage) -> None:
    invalid_fixes(stage)


@story()
def rows_of_another_operator(stage: Stage) -> None:
    other = stage.admin.new_operator(stage.operator + "-other", False)
    body = json.dumps(trip([IN], operator=stage.operator + "-other") + trip([IN], device="own"))
    answer = stage.as_admin("POST", path_of("positions", operator=stage.operator), body).ok()
    stage.claim("the row is refused", [answer["saved"], len(answer["malformed"])], [1, 1])
    stage.claim("and saved for nobody", [{row["device"] for row in api.pages("positions", "positions", limit=9)} == ids
                                         for api, ids in [(other, set()), (stage.api, {"own"})]], [True, True])
