"""One seed's tracker, positions and arrivals."""

from __future__ import annotations

import dataclasses
import itertools
import random
from collections.abc import Iterator
from dataclasses import dataclass

from .grid import zone_at
from .link import Link
from .tracker import HOUR, MINUTE, Position, SECOND, START_MS, Tracker, take_positions


@dataclass(frozen=True)
class Trip:
    seed: int
    tracker: Tracker
    positions: list[Position]
    arrivals: list[tuple[int, int]]  # When, and which position.
    habits: set[str]
    is_twin: bool = False

    @staticmethod
    def draw(seed: int) -> Trip:
        rng = random.Random(seed)
        tracker = Tracker.draw(rng)
        positions = take_positions(rng, tracker)
        while True:
            link = Link(rng, positions)
            link.go_wrong()
            arrivals = link.arrivals()
            if arrivals and all(0 < when - positions[index].taken_ms < 23 * HOUR for when, index in arrivals):
                return Trip(seed, tracker, positions, arrivals, tracker.habits() | link.habits)

    def twin(self) -> Trip:
        return dataclasses.replace(
            self, arrivals=[(self.positions[i].taken_ms + 200, i) for i in self.arrived()], is_twin=True
        )

    @property
    def device(self) -> str:
        return f"{'twin' if self.is_twin else 'trip'}-{self.seed}"

    @property
    def is_timed(self) -> bool:
        return self.tracker.fields != "seq"

    def arrived(self) -> list[int]:
        return sorted({index for _, index in self.arrivals})

    def time_of(self, index: int) -> int:
        return self.positions[index].taken_ms + self.tracker.offset_ms

    def seq_of(self, index: int) -> int:
        """As alerts give it."""
        return self.time_of(index) if self.tracker.fields == "time" else self.tracker.first_seq + index

    def zone_of(self, index: int) -> str | None:
        return zone_at(self.positions[index].lat, self.positions[index].lon)

    def rows(self) -> Iterator[tuple[int, str]]:
        for when, index in self.arrivals:
            position = self.positions[index]
            seq, time = (
                "" if self.tracker.fields == "time" else self.seq_of(index),
                self.time_of(index) if self.is_timed else "",
            )
            yield when, f"{self.device},{seq},{time},{position.lat / 1e7:.7f},{position.lon / 1e7:.7f},{when}\n"


def positions_file(trips: list[Trip]) -> str:
    """The rows in order of arrival. A bystander keeps replay's clock running, until every wait has ended by itself."""
    rows = [row for trip in trips for row in trip.rows()]
    end = max(rows)[0] + 20 * MINUTE
    beats = itertools.chain(range(START_MS, end, 10 * SECOND), range(end, end + 26 * HOUR, 10 * MINUTE))
    rows += [(when, f"bystander,{n},{when},10.1,10.1,{when}\n") for n, when in enumerate(beats, 1)]
    rows.sort(key=lambda row: row[0])
    return "device,seq,time,lat,lon,received_at\n" + "".join(line for _, line in rows)
