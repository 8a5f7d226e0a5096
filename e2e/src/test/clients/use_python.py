"""A customer's program on the Python client of OpenAPI Generator, which checks every answer against its schema."""

import os
from datetime import datetime, timezone
from typing import Any

import openapi_client as w

OWN: dict[str, Any] = {"load_id": "L-7", "rates": {"day": 1.5, "ids": [9007199254740993]}, "note": None}
RING = [[22.0, 52.0], [22.1, 52.0], [22.1, 52.1], [22.0, 52.0]]
SHAPES: dict[str, Any] = {
    "Point": RING[0],
    "MultiPoint": RING[:2],
    "LineString": RING[:3],
    "MultiLineString": [RING[:2], [[23.0, 52.0], [23.1, 52.0]]],
    "Polygon": [RING],
    "MultiPolygon": [[RING], [[[lon + 1, lat] for lon, lat in RING]]],
}


def edit_a_zone(zones: w.ZonesApi) -> None:
    centre = w.Geometry(w.Point(type="Point", coordinates=[21.0122287, 52.2296756]))
    properties = w.ZoneProperties(radius_m=100, name=17, tags=["billed"], additional_properties=OWN)
    zones.save_zone("dock", w.Zone(type="Feature", geometry=centre, properties=properties), idempotency_key="first")
    properties.effective_at = datetime(2090, 1, 1, tzinfo=timezone.utc)
    zones.save_zone("dock", w.Zone(type="Feature", geometry=None, properties=properties))

    zone = zones.get_zone("dock")
    assert zone.properties and zone.pending
    zone.properties.radius_m = 200
    zones.save_zone("dock", zone, if_match=str(zone.revision))
    saved = zones.get_zone("dock")
    assert saved.properties and saved.properties.additional_properties == OWN, saved
    assert (saved.properties.radius_m, saved.properties.name, saved.geometry) == (200, 17, centre), saved
    assert saved.pending and saved.pending[0].geometry is None, saved
    for brief in (False, True):
        assert zones.list_revisions("dock", brief=brief).revisions[0].revision == 1


def save_every_shape(zones: w.ZonesApi) -> None:
    features = [
        {
            "type": "Feature",
            "id": kind,
            "geometry": {"type": kind, "coordinates": coordinates},
            "properties": {} if "Polygon" in kind else {"radius_m": 50},
        }
        for kind, coordinates in SHAPES.items()
    ]
    collection = w.ZoneCollection.from_dict({"type": "FeatureCollection", "features": features})
    assert collection
    assert zones.save_zones(collection).changed == len(SHAPES)
    exported = zones.list_zones(format="geojson")
    assert {zone.id for zone in exported.features} == {"dock", *SHAPES}
    assert zones.save_zones(exported).changed == 0
    assert all(zone.edited_at for zone in zones.list_zones(format="geojson", history=True).features)


def follow_a_van(client: w.ApiClient) -> None:
    positions = w.PositionsApi(client)
    rows = [
        w.Position(device="van", seq=1, time=1772445600, lat=52.25, lon=21.0122287),
        w.Position(device="van", seq=2, time="2026-03-02T10:05:00Z", lat=52.2296756, lon=21.0122287),
        w.Position(device="van", lat=52, lon=21),
    ]
    result = positions.send_positions(rows)
    assert (result.saved, len(result.malformed)) == (2, 1), result
    [alert] = w.AlertsApi(client).list_alerts(wait=30, include="zone").alerts
    assert alert.zone_properties and alert.zone_properties.additional_properties == OWN, alert
    assert (alert.type, alert.zone, alert.lat) == ("enter", "dock", 52.2296756), alert
    assert positions.list_positions(format="json").positions[1].time == alert.time
    assert positions.get_settled().settled
    assert w.VisitsApi(client).list_visits().visits[0].episode == alert.episode
    assert w.ZonesApi(client).list_occupants("dock").devices[0].device == "van"
    devices = w.DevicesApi(client)
    assert devices.list_devices().devices[0].seq == 2
    assert devices.get_device("van").zones[0].zone == "dock"
    assert devices.retire_device("van").device == "van"


def administer(client: w.ApiClient) -> None:
    sinks = w.SinksApi(client)
    sink = sinks.add_sink(w.SinkRequest(url=os.environ["RECEIVER_URL"], types=["linger"]), operator="python")
    assert sink.secret and sinks.pause_sink(sink.id).paused and sinks.list_sinks().sinks[0].status
    sinks.remove_sink(sink.id)
    keys = w.KeysApi(client)
    made = keys.create_key(operator="python", key_request=w.KeyRequest(scopes=["read"]))
    assert made.id in [key.id for key in keys.list_keys().keys]
    operators = w.OperatorsApi(client)
    assert "python" in [operator.name for operator in operators.list_operators().operators]
    operators.set_limits("python", {"zones": 10, "devices": None})
    assert operators.get_limits("python").limits["zones"].limit == 10
    assert w.ClusterApi(client).get_cluster().nodes[0].up
    assert w.StorageApi(client).get_retention().alerts_s is None


def connect(variable: str) -> w.ApiClient:
    return w.ApiClient(w.Configuration(host=os.environ["WAYPOST_URL"], access_token=os.environ[variable]))


if __name__ == "__main__":
    own = connect("WAYPOST_KEY")
    edit_a_zone(w.ZonesApi(own))
    save_every_shape(w.ZonesApi(own))
    follow_a_van(own)
    administer(connect("ADMIN_KEY"))
    print("done")
