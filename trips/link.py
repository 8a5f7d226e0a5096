"""A link that drops, delays, reorders and repeats positions."""

from __future__ import annotations

import itertools
import random
from collections.abc import Iterable

from .tracker import HOUR, MINUTE, Position, SECOND


class Link:
    """Decides when each position arrives. Positions are known by their index. Each mishap notes its habits."""

    def __init__(self, rng: random.Random, positions: list[Position]) -> None:
        self.rng, self.count = rng, len(positions)
        self.due = [position.taken_ms + rng.randint(50, 400) for position in positions]
        self.turns = itertools.count(self.count)
        self.first = {index: (due, index) for index, due in enumerate(self.due)}  # When, and its turn at that moment.
        self.copies: list[tuple[int, int, int]] = []
        self.habits: set[str] = set()

    def arrivals(self) -> list[tuple[int, int]]:
        rows = [(when, turn, index) for index, (when, turn) in self.first.items()] + self.copies
        return [(when, index) for when, _, index in sorted(rows)]

    def send(self, indexes: Iterable[int], when: int) -> None:
        for index in indexes:
            if index in self.first:
                self.first[index] = (when, next(self.turns))

    def stretch(self, least: int, most: int) -> list[int]:
        length = self.rng.randint(min(least, self.count - 2), max(1, min(most, self.count * 2 // 3)) + least // 4)
        start = self.rng.randint(0, max(0, self.count - length - 1))
        return list(range(start, min(start + length, self.count - 1)))

    def late_ms(self) -> int:
        return round(
            self.rng.choice([10 * SECOND, 90 * SECOND, 3 * MINUTE, 20 * MINUTE, 3 * HOUR]) * self.rng.uniform(0.7, 1.5)
        )

    def in_some_order(self, indexes: list[int], what: str) -> list[int]:
        order = self.rng.choice(["oldest first", "oldest first", "newest first", "shuffled"])
        self.habits.add(f"{what}: {order}")
        return (
            self.rng.sample(indexes, len(indexes))
            if order == "shuffled"
            else sorted(indexes, reverse=order == "newest first")
        )

    def batches(self) -> None:
        size = self.rng.choice([2, 3, 5, 10, 30])
        size = max(2, min(size, 6 * HOUR * self.count // (self.due[-1] - self.due[0])))
        newest_first = self.rng.random() < 0.15
        self.habits.add("batches: newest first" if newest_first else "batches: oldest first")
        for start in range(0, self.count, size):
            batch = range(start, min(start + size, self.count))
            self.due[start:batch.stop] = [self.due[batch[-1]]] * len(batch)
            self.send(reversed(batch) if newest_first else batch, self.due[start])

    def lose_some(self) -> None:
        self.habits.add("lost: here and there")
        for index in self.rng.sample(range(self.count), max(1, round(self.count * self.rng.choice([0.02, 0.1, 0.25])))):
            self.first.pop(index, None)

    def lose_stretch(self) -> None:
        self.habits.add("lost: a stretch")
        for index in self.stretch(2, min(40, self.count // 3)):
            self.first.pop(index, None)

    def stragglers(self) -> None:
        in_time = self.rng.random() < 0.4
        self.habits.add("stragglers: prompt" if in_time else "stragglers: late")
        for index in self.rng.sample(range(self.count - 1), self.rng.randint(1, 6)):
            self.send([index], self.due[index + 1] + (self.rng.randint(1, 2000) if in_time else self.late_ms()))

    def resend_dropped(self) -> None:
        """A poor link drops some of a stretch, and the tracker sends those together, later or when it has parked."""
        stretch, share = self.stretch(6, 60), self.rng.choice([0.3, 0.5])
        dropped = [index for index in stretch if self.rng.random() < share]
        since = self.due[self.rng.choice([stretch[-1] + 1, -1])]
        self.send(self.in_some_order(dropped, "dropped, then sent"), since + self.late_ms())

    def backlog(self) -> None:
        rng, stretch = self.rng, self.stretch(4, self.rng.choice([10, 40, 400]))
        timing = rng.choice(["before live ones", "prompt", "prompt", "late", "late"])
        delay = {"before live ones": -10, "prompt": rng.choice([200, 2000, 10_000, 40_000]), "late": self.late_ms()}[
            timing
        ]
        rows, when = self.in_some_order(stretch, "backlog"), self.due[stretch[-1] + 1] + delay
        size = rng.choice([len(rows), len(rows), 1, 5, 20])
        pause = rng.choice(
            [20, 200, 1000, 2000, 10_000] + [self.late_ms()] * (timing == "late" and len(rows) <= 4 * size)
        )
        self.habits |= {f"backlog: {timing}", "backlog: whole" if size >= len(rows) else "backlog: in parts"}
        for start in range(0, len(rows), size):
            when += pause if start else 0
            self.send(rows[start:start + size], when)
        if timing == "before live ones":
            self.send([index for index in range(stretch[-1] + 1, self.count) if self.due[index] <= when], when)
        if rng.random() < 0.2:
            self.repeat(rows, when, "retry: a backlog")

    def retry_singles(self) -> None:
        for index in self.rng.sample(sorted(self.first), min(len(self.first), self.rng.randint(1, 6))):
            self.repeat([index], self.first[index][0], "retry: single positions")

    def retry_stretch(self) -> None:
        if stretch := [index for index in self.stretch(3, self.rng.choice([10, 400])) if index in self.first]:
            self.repeat(stretch, max(self.first[index][0] for index in stretch), "retry: a stretch")

    def repeat(self, indexes: list[int], since: int, habit: str) -> None:
        self.habits.add(habit)
        when = since + (self.rng.randint(100, 5000) if self.rng.random() < 0.4 else self.late_ms())
        self.copies += [(when, next(self.turns), index) for index in indexes if index in self.first]

    def go_wrong(self) -> None:
        if self.rng.random() < 0.15:
            self.batches()
        mishaps = [
            self.lose_some,
            self.lose_stretch,
            self.stragglers,
            self.resend_dropped,
            self.backlog,
            self.retry_singles,
            self.retry_stretch,
        ]
        chosen = self.rng.choices(mishaps, [2, 1, 3, 3, 6, 1, 1], k=self.rng.choice([1, 1, 1, 2, 2, 3]))
        for mishap in sorted(chosen, key=mishaps.index):
            mishap()
