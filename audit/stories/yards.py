"""Bays, fences and receivers that lie."""

import time
from typing import Any

from ..record import iso, millis
from ..stage import FAR, IN, OUT, START_MS, YARD, Place, Stage, alert, box, parked, place, story, trip

BAY_M = 4
SPOOFED = place(0, 108_000)


def road(first_m: int, end_m: int, step_m: int, north_m: float = 0) -> list[Place]:
    return [place(east_m, north_m) for east_m in range(first_m, end_m, step_m)]


def bays(stage: Stage) -> None:
    """Five in a row, with `bay-2` in the middle."""
    for number in range(5):
        stage.zone(box((number - 2.5) * BAY_M, (number - 1.5) * BAY_M, 9), f"bay-{number}")


def seq_at(logged: dict[str, str]) -> float:
    return (millis(logged["time"]) - START_MS) / 5000


def parks_10_m_outside(stage: Stage, **properties: Any) -> None:
    stage.zone(YARD, linger_s=900, **properties)
    stage.judged(trip(parked(0, 24, 1) + road(15, 110, 15) + parked(110, 360, 1.5), accuracy_m=3))


@story()
def parks_just_outside(stage: Stage) -> None:
    parks_10_m_outside(stage)
    stage.expect(alert("enter", 1), alert("exit"))
    stage.claim("it is dated to the leaving", [31 <= seq_at(each) <= 33 for each in stage.api.alerts()[1:]], [True])


@story()
def an_explicit_margin_is_honoured(stage: Stage) -> None:
    parks_10_m_outside(stage, exit_margin_m=15)
    stage.expect(alert("enter", 1), alert("linger"))


@story()
def stops_among_bays(stage: Stage) -> None:
    bays(stage)
    drive = [place(0, north_m) for north_m in range(30, 300, 30)]
    stage.send(trip(drive[::-1] + parked(0, 240, 4) + drive, accuracy_m=6))
    stage.expect(alert("enter", zone="bay-2"), alert("exit", zone="bay-2"))
    stage.claim("it is dated to the stop", [9 <= seq_at(each) <= 13 for each in stage.api.alerts()[:1]], [True])


@story()
def reverses_into_a_bay(stage: Stage) -> None:
    bays(stage)
    drive = [place(0, north_m) for north_m in range(60, 300, 30)]
    reverse = [place(0, north_m) for north_m in range(30, 0, -2)]
    stage.send(trip(road(-200, 0, 25, 30) + reverse + parked(0, 120, 0.3) + reverse[::-3] + drive, accuracy_m=2))
    stage.expect(alert("enter", 20, zone="bay-2"), alert("exit", zone="bay-2"))


@story()
def drives_past_the_fence(stage: Stage) -> None:
    stage.zone(YARD)
    places = road(-600, 600, 50, 106)
    places[12] = place(0, 99)
    stage.send(trip(places, accuracy_m=5))
    stage.expect()


@story()
def lost_fix_repeats_its_place(stage: Stage) -> None:
    stage.zone(box(-10, 10, 4))
    stage.send(trip(road(-440, 0, 50), accuracy_m=4) + trip([place(-40)] * 90, 10, accuracy_m=500)
               + trip(road(3000, 3400, 50), 100, accuracy_m=4))
    stage.expect()


@story()
def old_fix_comes_again(stage: Stage) -> None:
    stage.zone(YARD)
    places = road(-475, 3000, 50)
    for number in range(30, 60, 2):
        places[number] = places[9]
    stage.send(trip(places))
    stage.expect(alert("enter", 9), alert("exit", 13))


@story()
def impossible_jump_returns(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([IN] * 8 + [(SPOOFED[0] + n * 1e-5, SPOOFED[1]) for n in range(36)] + [IN] * 6))
    stage.expect(alert("enter", 1))


@story()
def impossible_jump_lasts(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([IN] * 8 + [(SPOOFED[0] + n * 1e-5, SPOOFED[1]) for n in range(200)]))
    stage.expect(alert("enter", 1), alert("exit"))
    stage.claim("it took time", [50 < each["decided_seq"] <= 190 for each in stage.api.alerts()[1:]], [True])


@story(25)
def lone_jump_before_an_outage(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([IN] * 8 + [FAR] + [IN] * 8)
    with stage.within(55):
        stage.send(rows[:9])
        time.sleep(20)
        stage.send(rows[9:])
    stage.expect(alert("enter", 1))


@story(15)
def two_held_and_then_quiet(stage: Stage) -> None:
    stage.zone(YARD)
    stage.send(trip([OUT] * 6 + [IN, place(5)]))
    stage.expect(alert("enter", 7, presumed=True, time=iso(START_MS + 35_000)[:19] + "Z"))
