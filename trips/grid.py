"""The map: a grid of squares, each with a zone in its south-western quarter. Degrees are in units of 1e-7."""

from __future__ import annotations

import itertools
import json


SQUARES, SQUARE_M = 60, 500
SOUTH, WEST, SQUARE_LAT, SQUARE_LON = 500_000_000, 200_000_000, 45_000, 70_000
LINGER_S = 120
NEAR_EDGE_M = 45  # Nearer than this, default rules may take a position for either side.

Place = tuple[float, float]  # Metres east and north.


def zone_at(lat: int, lon: int) -> str | None:
    (row, north), (column, east) = divmod(lat - SOUTH, SQUARE_LAT), divmod(lon - WEST, SQUARE_LON)
    inside = 0 <= row < SQUARES and 0 <= column < SQUARES and north <= SQUARE_LAT // 2 and east <= SQUARE_LON // 2
    return f"z{column}-{row}" if inside else None


def square_of(zone: str) -> tuple[int, int]:
    column, row = zone[1:].split("-")
    return int(column), int(row)


def lingers(zone: str) -> bool:
    return sum(square_of(zone)) % 2 == 0


def depth_m(zone: str, lat: int, lon: int) -> float:
    """How far a place lies within a zone's nearest side. It is negative outside."""
    column, row = square_of(zone)
    east, north = (lon - WEST) / SQUARE_LON - column, (lat - SOUTH) / SQUARE_LAT - row
    return SQUARE_M * min(east, north, 0.5 - east, 0.5 - north)


def zones_file() -> str:
    lines = []
    for column, row in itertools.product(range(SQUARES), repeat=2):
        name, west, south = f"z{column}-{row}", WEST + column * SQUARE_LON, SOUTH + row * SQUARE_LAT
        east, north = west + SQUARE_LON // 2, south + SQUARE_LAT // 2
        corners = [(west, south), (east, south), (east, north), (west, north), (west, south)]
        geometry = {"type": "Polygon", "coordinates": [[[lon / 1e7, lat / 1e7] for lon, lat in corners]]}
        properties = {"linger_s": LINGER_S} if lingers(name) else {}
        lines.append(json.dumps({"type": "Feature", "id": name, "properties": properties, "geometry": geometry}))
    return "\n".join(lines) + "\n"
