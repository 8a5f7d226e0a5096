"""Clocks that start cold, leap, roll over or step back."""

from ..record import iso
from ..stage import FAR, IN, OUT, START_MS, YARD, Stage, alert, box, now_ms, story, trip, without

DAY_MS = 86_400_000
GPS_START_MS = 315_964_800_000
GPS_ERA_MS = 1024 * 7 * DAY_MS


def after_a_cold_start(stage: Stage, cold_place: tuple[float, float], counts: bool) -> None:
    stage.zone(YARD, linger_s=600)
    first_ms = now_ms() - 3_600_000
    rows = trip([cold_place], start_ms=GPS_START_MS) + trip([FAR] + [IN] * 3 + [FAR], 2, 300, first_ms)
    stage.send((rows if counts else without("seq", rows)) * 2)
    stage.api.await_settled()
    times = [iso(first_ms + 300_000 * n)[:19] for n in (1, 3, 4)]
    stage.claim("the times", [each["time"][:19] for each in stage.api.alerts()], times)
    stage.expect(alert("enter"), alert("linger", dwell_s=600), alert("exit", dwell_s=900))


@story()
def cold_start(stage: Stage) -> None:
    after_a_cold_start(stage, FAR, counts=True)


@story(3)
def cold_start_with_no_seq(stage: Stage) -> None:
    after_a_cold_start(stage, FAR, counts=False)


@story(3)
def cold_start_with_no_fix(stage: Stage) -> None:
    after_a_cold_start(stage, (0, 0), counts=False)


@story()
def cold_start_inside_is_no_linger(stage: Stage) -> None:
    stage.zone(YARD, linger_s=600)
    stage.send(trip([IN] * 6, start_ms=GPS_START_MS) + trip([IN] * 6 + [OUT] * 6, seq=7))
    stage.expect(alert("enter", 1), alert("exit", 13))


@story()
def one_leap_in_a_recording(stage: Stage) -> None:
    stage.zone(YARD, linger_s=300)
    rows = trip([IN] * 12 + [OUT] * 6)
    rows[7]["time"] = iso(START_MS + 3_600_000)
    stage.send(rows)
    stage.expect(alert("enter", 1), alert("exit", 13, dwell_s=60))


@story()
def silent_for_two_years(stage: Stage) -> None:
    stage.zone(YARD, linger_s=300)
    stage.send(trip([IN] * 6, start_ms=START_MS - 730 * DAY_MS) + trip([IN] * 6 + [OUT] * 6, 7, start_ms=START_MS))
    stage.expect(alert("enter", 1), alert("linger", 7), alert("exit", 13, dwell_s=730 * 86_400 + 30))


@story()
def week_rollover_keeps_the_dwell(stage: Stage) -> None:
    stage.zone(YARD, linger_s=300)
    stage.send(trip([IN] * 6) + trip([IN] * 6 + [OUT] * 6, seq=7, start_ms=START_MS + 35_000 - GPS_ERA_MS))
    stage.expect(alert("enter", 1), alert("exit", 13, dwell_s=60))


@story()
def small_step_back(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([FAR, IN, FAR], step_s=300)
    rows[2]["time"] = iso(START_MS + 570_000)
    stage.send(rows)
    stage.expect(alert("enter", 2), alert("exit", 3, dwell_s=0))


@story()
def wild_time_brings_no_revision(stage: Stage) -> None:
    stage.zone(YARD)
    stage.zone(box(1000, 1200), effective_at=iso(START_MS + DAY_MS))
    rows = trip([IN] * 12 + [OUT] * 6)
    rows[7]["time"] = iso(START_MS + 2 * DAY_MS)
    stage.send(rows)
    stage.expect(alert("enter", 1, revision=1), alert("exit", 13, revision=1, cause="movement"))
