"""Small plain uploads may take a shorter way through a node than others. Both must mean the same."""

import gzip
import json
from random import Random

from ..api import Request, path_of
from ..stage import IN, Stage, story, trip

NUMBERS = ["0", "-0", "-0.0", "7", "7.0", "7.5", "-7", "1e1", "25E-1", "0.00000005", "0.00000015", "-0.00000025",
           "12.123456749999999999", "0.04", "0.05", "90.00000004", "90.0000001", "181", "1e400", "9007199254740992",
           "99999999999999999999", '"7"', '" 7 "', '"7,5"', '""', "null", "true", "[7]", '{"lat":7}']
TIMES = ["1772352000", "1772352000.25", "1772352000123", "99999999999", "1.772352e9", '"1772352000"', "-1", "null",
         '"2026-03-01T08:00:00Z"', '"2026-03-01T08:00:00.1239Z"', '"2026-03-01T09:00:00+01:00"', '"2026-03-01T08:00Z"',
         '"2026-02-29T08:00:00Z"', '"2026-03-01T24:00:00Z"', '"2026-03-01 08:00:00"', '"2026-03-01T08:00:00\\u005a"']
MEMBERS = {**dict.fromkeys(["lat", "lon", "seq", "epoch", "floor", "accuracy_m", "speed_mps", "speed_kmh", "speed",
                            "Latitude", "lng", "l\\u0061t", "other"], NUMBERS),
           **dict.fromkeys(["time", "ts", "received_at"], TIMES), "operator": ['"another"', '""', "null", "7"]}


def odd_row(random: Random) -> str:
    """The members of a row but `device`. One or two are spelled oddly, or come twice."""
    members = [("seq", "1"), ("time", TIMES[0]), ("lat", "50"), ("lon", "10"), ("received_at", TIMES[0])]
    for name in random.sample(list(MEMBERS), random.choice([1, 1, 2])):
        members = [each for each in members if each[0] != name or random.random() < 0.2]
        members.insert(random.randrange(len(members) + 1), (name, random.choice(MEMBERS[name])))
    return random.choice([",", " ,\t"]).join(f'"{name}":{value}' for name, value in members)


@story()
def one_row_alone_or_packed(stage: Stage) -> None:
    random = Random(stage.operator)
    for number in range(25):
        members, outcomes = odd_row(random), []
        for device in (f"plain-{number}", f"packed-{number}"):
            text = f'{{"device":"{device}",{members}}}'
            body = text.encode() if device.startswith("plain") else gzip.compress(f"[{text}]".encode())
            status = stage.api.call(Request(path_of("positions"), "POST", body)).status
            rows = stage.api.get("positions", device=device, format="json")["positions"][:1]
            blank = {"device": "", **({"received_at": ""} if '"received_at":null' in members else {})}
            outcomes.append(json.dumps([status, [{**row, **blank} for row in rows]]))
        stage.claim(members, *outcomes)


@story()
def small_uploads_need_the_right_key(stage: Stage) -> None:
    row = json.dumps(trip([IN])[0]).encode()
    reader, sender = (stage.api.post("keys", {"scopes": [scope]}) for scope in ("read", "send"))
    upload = Request(path_of("positions"), "POST", row)
    for what, key, request, status in [
        ("a wrong key", "wrong", upload, 401),
        ("a key to read", reader["key"], upload, 403),
        ("for another", sender["key"], Request(path_of("positions", operator="another"), "POST", row), 403),
        ("an unknown parameter", sender["key"], Request(path_of("positions", colour="red"), "POST", row), 400),
    ]:
        stage.claim(what, stage.api.with_key(key).call(request).status, status)
    stage.claim("none was saved", stage.api.get("positions", format="json")["positions"], [])
    revoked = stage.api.with_key(sender["key"])
    revoked.call(upload).ok()
    stage.request("DELETE", path_of("keys", sender["id"]))
    for url in list(stage.api.urls):
        stage.api.until("the key is revoked", lambda: revoked.once(url, upload).status == 401)
