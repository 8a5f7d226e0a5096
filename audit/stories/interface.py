"""Shapes, formats, limits, keys and cursors."""

import json

from ..api import Request, path_of
from ..record import Json
from ..stage import FAR, IN, YARD, Place, Stage, alert, place, polygon, ring, story, trip


def covers(stage: Stage, zone: str, geometry: Json, inside: list[Place], outside: list[Place], **more: float) -> None:
    stage.zone(geometry, zone, **more)
    stage.judged([row for n, each in enumerate(inside + outside) for row in trip([each], device=f"{zone} {n}")])
    found = {each["device"] for each in stage.api.pages("devices", "zones", zone, "devices", limit=2)}
    stage.claim(f"who is in {zone}", [f"{zone} {n}" in found for n in range(len(inside + outside))],
                [True] * len(inside) + [False] * len(outside))


@story(strict=True)
def shapes(stage: Stage) -> None:
    covers(stage, "bow-tie", polygon((10, 50), (10.002, 50.002), (10.002, 50), (10, 50.002)),
           [(10.0003, 50.001), (10.0017, 50.001)], [(10.001, 50.0018)])
    covers(stage, "straight", polygon((-110, 45), (-110, 49), (-110, 49), (-100, 49), (-100, 45)),
           [(-105, 49), (-110, 45), (-105, 45.05)], [(-105, 49.0000001), (75, -47)])
    covers(stage, "circle", {"type": "Point", "coordinates": IN}, [place(99.8), place(0, -99.8)],
           [place(100.2), place(0, -100.2)], radius_m=100)
    covers(stage, "corridor", {"type": "LineString", "coordinates": [IN, place(900)]}, [place(400, 19.8), place(919.8)],
           [place(400, -20.2), place(915, 15)], radius_m=20)


@story(strict=True)
def the_ends_of_the_map(stage: Stage) -> None:
    covers(stage, "uncut", polygon((179, -17), (-179, -17), (-179, -16), (179, -16)),
           [(179.5, -16.5), (-179.5, -16.5), (180, -16.5), (-180, -16.5)], [(1, -16.5), (178.9, -16.5)])
    in_box = stage.api.get("devices", bbox="179.4,-17,-179.4,-16")["devices"]
    stage.claim("who is in the box", sorted(each["device"] for each in in_box), [f"uncut {n}" for n in range(4)])
    covers(stage, "scrolled", polygon((-700, 1), (-699, 1), (-699, 2), (-700, 2)), [(20.5, 1.5)], [(19.5, 1.5)])
    covers(stage, "pole", {"type": "Point", "coordinates": [0, 89.999]}, [(180, 89.999), (77, 90)], [(180, 89.99)],
           radius_m=500)


@story()
def bad_zones_are_refused_by_name(stage: Stage) -> None:
    good = {"type": "Feature", "id": "good", "geometry": YARD, "properties": {}}
    for name, geometry in [("projected", polygon((500_000, 5e6), (500_100, 5e6), (500_100, 5_000_100))),
                           ("flat", polygon((10, 50), (11, 50), (12, 50))),
                           ("bare-point", {"type": "Point", "coordinates": IN})]:
        body = json.dumps({"type": "FeatureCollection", "features": [good, {**good, "id": name, "geometry": geometry}]})
        answer = stage.request("POST", path_of("zones"), body)
        stage.claim(f"{name} is refused", [answer.status, name in str(answer.body)], [400, True])
    stage.claim("a request is atomic", stage.request("GET", path_of("zones", "good")).status, 404)


@story(20)
def stated_limits(stage: Stage) -> None:
    too_detailed = stage.api.call(Request(path_of("zones", "big"), "PUT", json.dumps(ring(100_001)).encode(),
                                          timeout_s=60))
    stage.claim("too many vertices", [too_detailed.status, "big" in str(too_detailed.body)], [400, True])
    long_id = stage.request("POST", path_of("positions"), json.dumps(trip([IN], device="é" * 129)))
    stage.claim("an id of 258 bytes", long_id.status, 400)
    tab = stage.request("POST", path_of("positions"), json.dumps(trip([IN], device="a\tb")))
    stage.claim("an id with a control character", tab.status, 400)


@story()
def spellings_of_one_trip(stage: Stage) -> None:
    stage.zone(YARD, "7")
    for body in ['{"device": 7, "seq": 1, "time": 1772352000, "lat": 50, "lon": 10}',
                 '\ufefflon,lat,time,seq,device,accuracy_m\r\n11,50,2026-03-01T09:05:00+01:00,2,7,\r\n',
                 '[{"device": "7", "seq": 3, "time": 1772352600000, "lat": 50, "lon": 10, "accuracy_m": 0}]']:
        stage.request("POST", path_of("positions"), body).ok()
    stage.expect(alert("enter", 1, device="7", zone="7", time="2026-03-01T08:00:00Z"), alert("exit", 2, dwell_s=300),
                 alert("enter", 3, time="2026-03-01T08:10:00Z"))
    no_order = stage.request("POST", path_of("positions"), '{"device": "7", "lat": 50, "lon": 10}')
    stage.claim("a row needs seq or time", no_order.status, 400)


@story()
def keys_and_operators(stage: Stage) -> None:
    stage.zone(YARD)
    stage.judged(trip([IN]))
    neighbour = stage.admin.new_operator(stage.operator + "-next-door", False)
    sender = stage.api.post("keys", {"scopes": ["send"]})
    row = json.dumps(trip([FAR], seq=2, operator=stage.operator)).encode()
    for what, api, request, status in [
        ("a wrong key", stage.api.with_key("wrong"), Request(path_of("alerts")), 401),
        ("another's log", neighbour, Request(path_of("alerts", operator=stage.operator)), 403),
        ("another's device", neighbour, Request(path_of("devices", "truck")), 404),
        ("another's zone", neighbour, Request(path_of("zones", "yard")), 404),
        ("a row for another", neighbour, Request(path_of("positions"), "POST", row), 400),
        ("the cluster", neighbour, Request(path_of("cluster")), 403),
        ("reading with a key to send", stage.api.with_key(sender["key"]), Request(path_of("alerts")), 403),
    ]:
        stage.claim(what, api.call(request).status, status)
    stage.claim("another's data", [neighbour.alerts(), neighbour.get("visits")["visits"]], [[], []])
    stage.request("DELETE", path_of("keys", sender["id"]))
    revoked = stage.api.with_key(sender["key"])
    for url in list(stage.api.urls):
        stage.api.until("the key is revoked",
                        lambda: revoked.once(url, Request(path_of("keys", "self"))).status == 401)
    stage.expect(alert("enter", 1))


@story()
def cursors(stage: Stage) -> None:
    stage.zone(YARD)
    stage.judged(trip([IN], step_s=300))
    cursor = stage.api.get("alerts", cursor="now")["cursor"]
    stage.judged(trip([FAR], seq=2, step_s=300))
    for _ in range(3):
        stage.claim("what followed the cursor", stage.api.get("alerts", cursor=cursor)["alerts"], [alert("exit", 2)])
    stage.claim("a made-up cursor", stage.request("GET", path_of("alerts", cursor="nonsense")).status, 400)
