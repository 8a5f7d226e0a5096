"""Zones that change under devices."""

import json
import time

from ..api import path_of
from ..record import iso
from ..stage import FAR, IN, OUT, START_MS, YARD, Stage, alert, box, now_ms, place, story, trip

ELSEWHERE = box(1000, 1200)
# A failure may delay the next position until the sweep has reclassified the device. The id is the same either way.
BY_EDIT = {"cause": "zone_edit", "presumed": ...}


@story()
def new_zone_round_a_parked_device(stage: Stage) -> None:
    stage.judged(trip([IN] * 6))
    stage.zone(YARD)
    stage.send(trip([IN] * 6 + [OUT] * 6, seq=7))
    stage.expect(alert("enter", seq=6, **BY_EDIT), alert("exit", 13, cause="movement"))


@story()
def redraw_keeps_the_episode(stage: Stage) -> None:
    stage.zone(YARD, linger_s=60)
    stage.judged(trip([IN] * 6))
    stage.zone(box(-100, -10), linger_s=60)
    stage.send(trip([IN] * 10 + [OUT] * 6, seq=7))
    stage.expect(alert("enter", 1, revision=1), alert("linger", 13, revision=2), alert("exit", 17, revision=2))


@story()
def redraw_leaves_a_device_outside(stage: Stage) -> None:
    stage.zone(YARD)
    stage.judged(trip([IN] * 6))
    stage.zone(ELSEWHERE)
    stage.send(trip([IN] * 2, seq=7))
    stage.expect(alert("enter", 1), alert("exit", seq=6, revision=2, **BY_EDIT))


@story()
def delete_and_make_again(stage: Stage) -> None:
    stage.zone(YARD)
    stage.judged(trip([IN] * 6))
    stage.zone(None)
    stage.zone(YARD)
    stage.send(trip([IN] * 6, seq=7))
    stage.expect(alert("enter", 1, revision=1), alert("exit", seq=6, revision=2, **BY_EDIT),
                 alert("enter", seq=6, revision=3, **BY_EDIT))


@story(12)
def sweep_of_a_standing_device(stage: Stage) -> None:
    with stage.within(100):
        stage.judged(trip([IN] * 6, start_ms=now_ms() - 25_000))
        edit = stage.zone(YARD)
    stage.api.until("the sweep reclassifies it", stage.api.alerts)
    stage.expect(alert("enter", 6, cause="zone_edit", presumed=True))
    stage.claim("the edit's status", stage.api.get("edits", edit), {"reclassified": 1, "awaited": 0})


@story(14)
def redraw_that_is_undone(stage: Stage) -> None:
    stage.zone(YARD)
    stage.judged(trip([IN] * 6, start_ms=now_ms() - 25_000))
    with stage.within(8):
        stage.zone(ELSEWHERE)
        stage.zone(YARD)
    time.sleep(13)
    stage.expect(alert("enter", 1))


@story(14, strict=True)
def moving_device_is_awaited(stage: Stage) -> None:
    stage.judged(trip([place(east_m) for east_m in range(-500, 1, 100)], start_ms=now_ms() - 25_000))
    edit = stage.zone(YARD)
    time.sleep(13)
    stage.expect()
    stage.claim("the edit's status", stage.api.get("edits", edit), {"reclassified": 0, "awaited": 1})
    stage.request("POST", path_of("edits", edit, "reclassify")).ok()
    stage.api.until("nobody is awaited", lambda: stage.api.get("edits", edit)["awaited"] == 0)
    stage.expect(alert("enter", 6, cause="zone_edit", presumed=True))


@story(10)
def backlog_meets_the_shape_of_its_time(stage: Stage) -> None:
    stage.zone(YARD)
    time.sleep(1)
    rows = trip([place(east_m) for east_m in range(-310, 200, 30)], step_s=0.5, start_ms=now_ms())
    time.sleep(3)
    with stage.within(30):
        stage.judged(rows[:6])
    time.sleep(6)
    stage.zone(ELSEWHERE)
    stage.send(rows[6:])
    stage.expect(alert("enter", 8, revision=1), alert("exit", 16, revision=1, cause="movement"))


@story()
def dated_revisions(stage: Stage) -> None:
    stage.zone(YARD, effective_at=iso(START_MS + 17_000))
    stage.zone(ELSEWHERE, effective_at=iso(START_MS + 42_000))
    stage.zone(YARD, effective_at="2099-01-01T00:00:00Z")
    stage.send(trip([IN] * 12))
    stage.expect(alert("enter", 3, revision=1, cause="zone_edit", time="2026-03-01T08:00:17Z"),
                 alert("exit", 8, revision=2, cause="zone_edit", time="2026-03-01T08:00:42Z", dwell_s=25))


@story(3, strict=True)
def edits_share_out_a_gap(stage: Stage) -> None:
    for zone, first_ms, end_ms in [("ends", -9000, 50_290), ("begins", 50_290, 85_000)]:
        stage.zone(YARD, zone, effective_at=iso(START_MS + first_ms))
        stage.zone(ELSEWHERE, zone, effective_at=iso(START_MS + end_ms))
    stage.send(trip([IN] * 6, 30, 10, START_MS) + trip([IN] * 6, 1, 10, START_MS + 60_000))
    stage.expect(alert("enter", zone="ends"), alert("exit", zone="ends", unobserved_s=0.3),
                 alert("enter", zone="begins"), alert("exit", zone="begins", unobserved_s=9.7))


@story()
def the_log_is_never_rewritten(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([FAR, IN, FAR, IN], step_s=300)
    stage.judged(rows[:3])
    stage.zone(ELSEWHERE, effective_at=iso(START_MS))
    stage.send(rows)
    stage.expect(alert("enter", 2, revision=1), alert("exit", 3, revision=1))


@story()
def revisions_are_counted_once(stage: Stage) -> None:
    history = [{"type": "Feature", "id": "yard", "geometry": shape, "properties": {"colour": "red"}}
               for shape in (YARD, None, ELSEWHERE)]
    for features in (history, history, history[2:]):
        stage.request("POST", path_of("zones"), json.dumps({"type": "FeatureCollection", "features": features})).ok()
    stage.claim("the history", stage.api.get("zones", "yard", "revisions")["revisions"],
                [{"revision": 1}, {"revision": 2, "geometry": None}, {"revision": 3, "properties": {"colour": "red"}}])
    stale = stage.request("DELETE", path_of("zones", "yard"), None, **{"If-Match": '"1"'})
    stage.claim("an old If-Match is refused", stale.status, 412)
