"""Gaps, backlogs, counters and clocks."""

import time
from random import Random

from ..record import Json, iso
from ..stage import FAR, IN, OUT, START_MS, YARD, Stage, alert, now_ms, story, trip, without

VISIT = [OUT] * 6 + [IN] * 6 + [OUT] * 6
YEAR_MS = 365 * 86_400_000


def backlog(stage: Stage, parts: list[list[Json]], pause_s: float = 0) -> None:
    stage.zone(YARD)
    for part in parts:
        stage.send(part)
        time.sleep(pause_s)
    stage.expect(alert("enter", 7), alert("exit", 13, unobserved_s=0, dwell_s=30))


@story()
def small_gap_is_filled(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([FAR, IN, FAR], step_s=300)
    with stage.within(2.5):
        stage.send([rows[0], rows[2]])
        stage.send([rows[1]])
    stage.expect(alert("enter", 2), alert("exit", 3))


@story(3)
def small_gap_is_given_up(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([FAR, IN, FAR, IN], step_s=300)
    stage.judged(rows[:2] + rows[3:])
    stage.judged([rows[2]])
    stage.expect(alert("enter", 2))
    device = stage.api.get("devices", "truck")
    stage.claim("a late position is counted", device["late"] > 0, True)
    stage.claim("and changes nothing", device, {"position": {"seq": 4}, "zones": [{"zone": "yard"}]})
    stage.claim("and is saved", sorted({row["seq"] for row in stage.api.pages("positions", "positions", limit=2)}),
                [1, 2, 3, 4])


@story(3)
def first_heard_above_one(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([IN, FAR], seq=500, step_s=300)
    with stage.within(2.5):
        stage.send(rows[1:])
        stage.send(rows[:1])
    stage.expect(alert("enter", 500, first_seen=True), alert("exit", 501))


@story()
def backlog_newest_first(stage: Stage) -> None:
    rows = trip(VISIT)
    backlog(stage, [rows[:6]] + [[row] for row in rows[:5:-1]])


@story(52)
def backlog_newest_first_slowly(stage: Stage) -> None:
    rows = trip(VISIT)
    backlog(stage, [rows[:6]] + [[row] for row in rows[:5:-1]], pause_s=4)


@story(100)
def backlog_keeps_coming_past_a_minute(stage: Stage) -> None:
    rows = trip(VISIT)
    backlog(stage, [rows[:6] + rows[17:], rows[6:9], rows[12:17], rows[9:12]], pause_s=25)


@story()
def backlog_shuffled_and_repeated(stage: Stage) -> None:
    rows = trip(VISIT)
    backlog(stage, [rows[:6] + rows[17:]] + [[row] for row in Random(1).sample(rows * 2, 36)])


@story(60)
def outage_is_given_up(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([IN] * 30 + [OUT] * 6)
    began = time.monotonic()
    stage.send(rows[:6] + rows[26:])
    stage.expect(alert("enter", 1), alert("exit", 31, dwell_s=150, unobserved_s=105))
    stage.claim("it waited a minute", time.monotonic() - began > 59, True)


@story()
def floor_ends_a_wait(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([OUT] * 6) + trip([IN] * 6, seq=100, floor=100))
    stage.claim("nothing waits", stage.api.get("devices", "truck"), {"waits": [], "held": 0})
    stage.expect(alert("enter", 100))


@story(65)
def late_backlog_holds_a_visit(stage: Stage) -> None:
    stage.zone(YARD, linger_s=20)
    rows = trip(VISIT + [OUT] * 6)
    stage.judged(rows[:5] + rows[18:])
    stage.send(rows[17:4:-1])
    stage.send(rows)
    stage.expect(alert("enter", 7, late=True), alert("linger", 11, late=True), alert("exit", 13, late=True))


@story(65)
def late_backlog_amends_a_visit(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([OUT] * 10 + [IN] * 14 + [OUT] * 6)
    stage.judged(rows[:6] + rows[18:])
    stage.send(rows[6:18])
    stage.expect(alert("enter", 19), alert("exit", 25, dwell_s=30))
    stage.claim("the visit", stage.api.get("visits")["visits"],
                [{"entered_at": "2026-03-01T08:00:55Z", "dwell_s": 70, "amended": True}])


@story()
def late_backlog_never_reverses(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip(VISIT + [IN] * 6)
    stage.judged(rows[:5] + [{**row, "floor": 19} for row in rows[18:]])
    stage.send(rows[5:18])
    stage.expect(alert("enter", 19))


@story(3)
def counter_wraps(stage: Stage) -> None:
    stage.zone(YARD)
    rows = [{**row, "seq": row["seq"] % 65_536} for row in trip([IN] * 6 + [OUT] * 6 + [IN] * 6, seq=65_530)]
    stage.send(rows)
    stage.send(rows)
    stage.expect(alert("enter", 65_530, epoch=0), alert("exit", 0, epoch=1), alert("enter", 6, epoch=1))


@story()
def counter_restarts(stage: Stage) -> None:
    stage.zone(YARD)
    old = trip([IN] * 30)
    stage.send(old + trip([OUT] * 6 + [IN] * 6, seq=0, start_ms=START_MS + 7_200_000))
    stage.send(old)
    stage.send(trip([OUT] * 6, seq=12, start_ms=START_MS + 7_260_000))
    stage.expect(alert("enter", 1, epoch=0), alert("exit", 0, epoch=1, last_inside_at="2026-03-01T08:02:30Z"),
                 alert("enter", 6, epoch=1), alert("exit", 12, epoch=1))


@story(3)
def sender_gives_epochs(stage: Stage) -> None:
    stage.zone(YARD)
    old = trip([IN] * 6, epoch=4)
    stage.send(old[:4] + trip([OUT] * 6, epoch=5, start_ms=START_MS + 600_000))
    stage.api.await_settled()
    stage.send(old)
    stage.expect(alert("enter", 1, epoch=4), alert("exit", 1, epoch=5))


@story()
def one_wild_seq(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip(VISIT)
    stage.send(rows[:9] + [{**rows[0], "seq": 2_000_000_000, "time": rows[9]["time"]}] + rows[9:])
    stage.expect(alert("enter", 7), alert("exit", 13))


@story()
def one_wild_time(stage: Stage) -> None:
    stage.zone(YARD, linger_s=300)
    rows = trip([IN] * 9 + [OUT] * 6)
    rows[6]["time"] = iso(START_MS + 10 * YEAR_MS)
    rows[9]["time"] = iso(START_MS - 1024 * 7 * 86_400_000)
    stage.send(rows)
    stage.expect(alert("enter", 1), alert("exit", 10, dwell_s=45))


@story(3)
def one_wild_time_with_no_seq(stage: Stage) -> None:
    stage.zone(YARD, linger_s=300)
    rows = without("seq", trip([IN] * 9 + [OUT] * 6))
    stage.send(rows[:7] + [{**rows[6], "time": iso(START_MS + 10 * YEAR_MS)}] + rows[7:])
    stage.expect(alert("enter", START_MS + 5000), alert("exit", START_MS + 50_000, dwell_s=45))


@story()
def one_time_ahead_of_our_clock(stage: Stage) -> None:
    stage.zone(YARD, linger_s=300)
    with stage.within(20):
        rows = trip([IN] * 12 + [OUT] * 6, start_ms=now_ms() - 30_000)
        rows[6]["time"] = iso(now_ms() + YEAR_MS // 12)
        stage.send(rows)
    stage.expect(alert("enter", 1), alert("exit", 13, dwell_s=60))


@story()
def wild_time_and_then_a_restart(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([IN] * 30)
    rows[6]["time"] = iso(START_MS + YEAR_MS // 2)
    stage.send(rows + trip([OUT] * 12, start_ms=START_MS + 3_600_000))
    stage.expect(alert("enter", 1, epoch=0), alert("exit", 1, epoch=1))


@story(3)
def first_time_is_wild(stage: Stage) -> None:
    stage.zone(YARD)
    stage.judged(without("seq", trip([FAR], start_ms=now_ms() + 20 * YEAR_MS)))
    stage.send(without("seq", trip(VISIT)))
    stage.expect(alert("enter", START_MS + 35_000), alert("exit", START_MS + 65_000, dwell_s=30))


@story(3)
def no_seq_is_ordered_by_time(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(without("seq", trip(VISIT))[::-1])
    stage.expect(alert("enter", START_MS + 35_000), alert("exit", START_MS + 65_000))


@story()
def first_copy_is_judged(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([FAR, IN], step_s=300))
    stage.send(trip([IN, FAR], step_s=300))
    stage.expect(alert("enter", 2))
    saved = {(row["seq"], row["lon"]) for row in stage.api.pages("positions", "positions", limit=100)}
    stage.claim("both copies are saved", len(saved), 4)


@story()
def unusable_positions_fill_their_place(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([IN] * 6 + [(0, 0)] * 4 + [IN] * 6 + [(0, 50)] * 2 + [IN] * 6, accuracy_m=4)
               + trip([FAR] * 6, seq=25, accuracy_m=3000) + trip([IN] * 2, seq=31))
    stage.claim("nothing waits", stage.api.get("devices", "truck"), {"waits": [], "position": {"seq": 32}})
    stage.expect(alert("enter", 1))
