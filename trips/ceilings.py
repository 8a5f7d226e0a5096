"""The gate: what seeds 1 to 5,000 may still get wrong. A count in ceilings.json may only fall."""

import json
from collections import Counter
from pathlib import Path

from .play import Verdict

CEILINGS = Path(__file__).with_name("ceilings.json")


def counts_of(verdicts: list[Verdict]) -> Counter[str]:
    """Each kind of tracker counts apart, so that a gain for one cannot hide a loss for another."""
    counts: Counter[str] = Counter()
    for verdict in verdicts:
        sends = next(habit for habit in verdict.habits if habit.startswith("sends: "))
        counts.update(f"{sends}, {check}" for check in {name.split()[0] for name in verdict.faults})
        for rules, visits in verdict.visits.items():
            counts[f"visits with no alerts, {rules}"] += visits["unheard"]
    return counts


def within_ceilings(verdicts: list[Verdict]) -> bool:
    counts, ceilings = counts_of(verdicts), Counter[str](json.loads(CEILINGS.read_text()))
    for name in sorted(counts - ceilings):
        print(f"WORSE: {name}: {counts[name]}, where {ceilings[name]} are allowed")
    if ceilings - counts or counts - ceilings:
        print(f"The counts are now {json.dumps(counts, indent=2, sort_keys=True)}")
    return not counts - ceilings
