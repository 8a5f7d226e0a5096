"""What is believed, and when a linger fires."""

import time

from ..stage import FAR, IN, OUT, YARD, Stage, alert, box, parked, place, story, trip, without


@story()
def hand_written_trip(stage: Stage) -> None:
    stage.zone(YARD)
    for row, count in zip(trip([(2.35, 48.85), IN, (-74, 40.7), IN], step_s=1), range(4)):
        stage.send([row])
        stage.claim("its alerts come at once", len(stage.api.alerts()), count)


@story()
def hand_written_trip_with_no_times(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(without("time", trip([FAR, IN, FAR, IN, FAR])))
    stage.expect(alert("enter", 2), alert("exit", 3), alert("enter", 4), alert("exit", 5))


@story()
def parked_on_the_edge(stage: Stage) -> None:
    stage.zone(YARD)
    stage.judged(trip(parked(100, 2500, 6)))
    stage.claim("at most one episode", sum(each["type"] == "enter" for each in stage.api.alerts()) <= 1, True)


@story()
def flapping_at_the_edge(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([OUT] * 6 + [IN] * 6 + [place(93), place(107)] * 20 + [OUT] * 6))
    stage.expect(alert("enter", 7), alert("exit", 53))


@story()
def glitches_out(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([IN] * 6 + [OUT] + [IN] * 6 + [FAR] * 3 + [IN] * 6 + [OUT, FAR] + [IN] * 6))
    stage.expect(alert("enter", 1))


@story()
def glitches_in(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([OUT] * 5 + [IN] + [OUT] * 6 + [IN] * 3 + [OUT] * 6))
    stage.send(trip([OUT] * 5 + [IN] + [OUT] * 3, step_s=60, device="slow"))
    stage.send(trip([place(-600 + 60 * n, 0 if n == 10 else 400) for n in range(20)], device="driving"))
    stage.expect()


@story()
def longer_excursions_are_believed(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([OUT] * 6 + [IN] * 4 + [OUT] * 6))
    stage.expect(alert("enter", 7), alert("exit", 11))


@story()
def dock_smaller_than_the_error(stage: Stage) -> None:
    stage.zone(box(-2, 2, 2))
    drive = [place(east_m) for east_m in range(50, 400, 50)]
    stage.send(trip(drive[::-1] + parked(0, 240, 8) + drive, accuracy_m=10))
    stage.expect(alert("enter"), alert("exit"))


@story()
def driving_through(stage: Stage) -> None:
    stage.zone(box(-40, 40))
    stage.send(trip([place(east_m) for east_m in range(-800, 800, 100)]))
    stage.expect(alert("enter", 9), alert("exit", 10))


@story()
def parks_25_m_outside(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([IN] * 6 + [place(40), place(80), place(110)] + parked(125, 30, 2), accuracy_m=3))
    stage.expect(alert("enter", 1), alert("exit"))


@story()
def exit_margins(stage: Stage) -> None:
    stage.zone(YARD)
    stage.zone(YARD, "wide", exit_margin_m=50)
    stage.send(trip([IN, place(113), place(140), place(160)], step_s=300))
    stage.expect(alert("enter", 1, zone="wide"), alert("enter", 1, zone="yard"),
                 alert("exit", 3, zone="yard"), alert("exit", 4, zone="wide"))


@story(65)
def held_and_then_quiet(stage: Stage) -> None:
    stage.zone(YARD)
    began = time.monotonic()
    stage.send(trip([OUT] * 6 + [IN]))
    stage.expect(alert("enter", 7, presumed=True))
    stage.claim("a lone jump gets an outage's wait", time.monotonic() - began > 59, True)


@story()
def crossings(stage: Stage) -> None:
    stage.zone(box(-10, 10), "off")
    stage.zone(box(-10, 10), "on", crossings=True)
    stage.zone({"type": "LineString", "coordinates": [place(300, -500), place(300, 500)]}, "road", radius_m=10)
    across = [place(-70), place(70), place(230), place(370)]
    stage.send(trip(across) + trip(across, step_s=1800, device="slow"))
    stage.expect(*(alert(kind, zone=zone, device="truck", crossed=True)
                   for zone in ("on", "road") for kind in ("enter", "exit")))


@story()
def exits_come_before_enters(stage: Stage) -> None:
    stage.zone(YARD, "z")
    stage.zone(box(100, 300), "b")
    stage.zone(box(100, 300), "a")
    stage.zone(box(-900, 900), "0", linger_s=30)
    stage.send(trip([IN] * 6 + [OUT] * 6))
    stage.expect(alert("enter", 1, zone="0"), alert("enter", 1, zone="z"), alert("exit", 7, zone="z"),
                 alert("enter", 7, zone="a"), alert("enter", 7, zone="b"), alert("linger", 7, zone="0"))


@story()
def linger_fires_once(stage: Stage) -> None:
    stage.zone(YARD, linger_s=300)
    rows = trip([IN] * 140 + [OUT] * 6)
    stage.send(rows[:70])
    stage.send(rows[50:])
    stage.expect(alert("enter", 1), alert("linger", 61, dwell_s=300), alert("exit", 141))


@story(5)
def linger_needs_evidence(stage: Stage) -> None:
    stage.zone(YARD, linger_s=2)
    stage.send(trip([IN], step_s=600))
    time.sleep(5)
    stage.send(trip([FAR], seq=2, step_s=600))
    stage.expect(alert("enter", 1), alert("exit", 2, dwell_s=600))


@story(5)
def linger_when_silent(stage: Stage) -> None:
    stage.zone(YARD, linger_s=3, linger_when_silent=True)
    stage.send(trip([IN], step_s=600))
    stage.api.until("the silent linger fires", lambda: len(stage.api.alerts()) > 1)
    stage.send(trip([IN, FAR], seq=2, step_s=600))
    stage.expect(alert("enter", 1), alert("linger", 1, presumed=True), alert("exit", 3))


@story(20)
def no_silent_linger_in_a_gap(stage: Stage) -> None:
    stage.zone(YARD, linger_s=12, linger_when_silent=True)
    rows = trip([IN] + [FAR] * 20)
    stage.send([rows[0], rows[-1]])
    time.sleep(16)
    stage.send(rows[1:])
    stage.expect(alert("enter", 1), alert("exit", 2))
