"""Operators' limits, retiring, filters and parameters."""

import json
import random
import time
from typing import Any

from ..api import Answer, Request, path_of
from ..record import Json, iso
from ..stage import FAR, IN, OUT, START_MS, YARD, Stage, alert, box, story, trip


def limit(stage: Stage, **limits: int | None) -> None:
    stage.as_admin("PATCH", path_of("operators", stage.operator, "limits"), json.dumps(limits)).ok()


def usage(stage: Stage, name: str) -> Any:
    return stage.api.get("operators", stage.operator, "limits")["limits"][name].get("used")


def await_refusal(stage: Stage, name: str, rows: list[Json]) -> None:
    """Usage is counted about once a second, so the first tries may pass. Each has new devices."""
    def try_once() -> Answer:
        body = json.dumps([{**row, "device": f"{row['device']}-{time.monotonic_ns()}"} for row in rows])
        return stage.api.once(stage.api.urls[0], Request(path_of("positions"), "POST", body.encode()))

    def is_refused() -> bool:
        answer = try_once()
        return answer.status == 429 and answer.body.get("limit") == name
    stage.api.until(f"the limit {name} refuses", is_refused)


@story(10)
def limit_of_devices(stage: Stage) -> None:
    stage.zone(YARD)
    stage.judged([row for device in ("a", "b", "truck") for row in trip([FAR], step_s=300, device=device)])
    stage.api.until("the devices are counted", lambda: usage(stage, "devices") == 3)
    limit(stage, devices=3)
    await_refusal(stage, "devices", trip([FAR]))
    stage.send(trip([IN], 2, 300))
    limit(stage, devices=None)
    stage.send(trip([FAR], device="later"))
    stage.expect(alert("enter", 2))


@story(10, strict=True)
def limit_of_open_pairs(stage: Stage) -> None:
    for number in range(8):
        stage.zone(YARD, f"yard-{number}")
    stage.judged(trip([FAR]))
    limit(stage, open_pairs=5)
    stage.send(trip([IN], 2))
    await_refusal(stage, "open_pairs", trip([FAR]))
    stage.expect(*[alert("enter", 2)] * 8)


@story(3)
def quota_of_zones(stage: Stage) -> None:
    stage.zone(YARD)
    limit(stage, zones=1)
    feature = json.dumps({"type": "Feature", "geometry": YARD, "properties": {}})
    tried: list[str] = []

    def is_refused() -> bool:
        """Each try has its own id, since one that got no answer may yet be saved by a node that was cut off."""
        tried.append(f"more-{len(tried)}")
        answer = stage.api.once(random.choice(stage.api.urls),
                                Request(path_of("zones", tried[-1]), "PUT", feature.encode()))
        return answer.status == 403 and answer.body.get("limit") == "zones"
    stage.api.until("the quota refuses", is_refused)
    stage.claim("nothing was saved", stage.request("GET", path_of("zones", tried[-1])).status, 404)
    stage.claim("an unchanged zone passes", stage.request("PUT", path_of("zones", "yard"), feature).ok(),
                {"changed": 0})
    stage.zone(None)
    own = stage.request("PATCH", path_of("operators", stage.operator, "limits"), '{"zones": 9}')
    stage.claim("an operator sets no limit", own.status, 403)


def retire(stage: Stage) -> None:
    """A try whose answer was lost may have done it."""
    stage.claim("it is retired", stage.request("DELETE", path_of("devices", "truck")).status in (200, 202, 404), True)


@story(3)
def retired_device(stage: Stage) -> None:
    stage.zone(YARD)
    rows = trip([OUT] * 6 + [IN] * 6)
    stage.judged(rows)
    erase = stage.request("DELETE", path_of("devices", "truck", erase="true"))
    stage.claim("erasing is refused", erase.status, 400)
    retire(stage)
    visit = alert("enter", 7), alert("exit", 12, cause="retired", dwell_s=25, presumed=...)
    stage.expect(*visit)
    stage.send(rows)
    stage.expect(*visit)
    stage.claim("who is in the zone", stage.api.get("zones", "yard", "devices")["devices"], [])
    stage.claim("its history stays", len({row["seq"] for row in stage.api.pages("positions", "positions", limit=99)}),
                12)
    stage.send(trip([IN] * 6, 13))
    stage.expect(*visit, alert("enter", 13, first_seen=True))


@story(3, strict=True)
def retired_where_it_entered(stage: Stage) -> None:
    """No id may repeat, and what waits on an outage is judged first."""
    stage.zone(YARD)
    rows = trip([OUT] * 6) + trip([IN], 100)
    stage.send(rows)
    retire(stage)
    stage.send(rows)
    stage.expect(alert("enter", 100), alert("exit", 100, cause="retired", dwell_s=0, presumed=...))


@story()
def unused_parameters(stage: Stage) -> None:
    stage.zone(YARD)
    for method, path in [("DELETE", "/v1/zones/yard?device=a"), ("GET", "/v1/visits?zone=yard&zone=b"),
                         ("GET", "/v1/alerts?zone_id=yard"), ("GET", "/v1/positions?limit=1&limit=2")]:
        stage.claim(f"{method} {path}", stage.request(method, path).status, 400)
    retention = stage.as_admin("PUT", path_of("retention", operator=stage.operator), '{"alerts_s": 999999999}')
    stage.claim("retention takes no operator", retention.status, 400)
    stage.claim("the zone is still there", stage.api.get("zones", "yard"), {"revision": 1})


@story()
def filters(stage: Stage) -> None:
    stage.zone(YARD, tags=["billed"])
    stage.zone(box(4900, 5100), "far")
    stage.judged(trip([IN, FAR, IN, IN, FAR], step_s=300) + trip([IN], device="other"))
    stage.claim("one device's alerts", {each["device"] for each in stage.api.get("alerts", device="other")["alerts"]}
                == {"other"}, True)
    first_exit, last_exit = iso(START_MS + 600_000), iso(START_MS + 1_500_000)
    cases: list[tuple[Json, list[int]]] = [({"tag": "billed", "min_dwell_s": 301}, [600]),
                                           ({"exited_to": first_exit}, []),
                                           ({"exited_from": first_exit, "exited_to": last_exit}, [300, 300])]
    for query, dwells in cases:
        visits = stage.api.pages("visits", "visits", limit=2, device="truck", **query)
        stage.claim(f"visits by {query}", [visit["dwell_s"] for visit in visits], dwells)


@story()
def pending_delete(stage: Stage) -> None:
    stage.zone(YARD)
    stage.request("DELETE", path_of("zones", "yard", effective_at="2099-01-01T00:00:00Z")).ok()
    renamed = json.dumps({"type": "Feature", "geometry": YARD, "properties": {"name": "Yard"}})
    stage.api.await_in_force(stage.request("PUT", path_of("zones", "yard"), renamed).ok()["edit"])
    stage.claim("it reads as live", stage.api.get("zones", "yard"), {
        "properties": {"name": "Yard"},
        "pending": [{"geometry": None, "properties": {"effective_at": "2099-01-01T00:00:00Z"}}]})
    stage.send(trip([IN]))
    stage.expect(alert("enter", 1))
