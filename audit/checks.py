"""Tests a record against each promise. A check yields one verdict for each thing that it examined."""

import base64
import hmac
import json
from collections import Counter, defaultdict
from functools import cached_property
from itertools import zip_longest
from typing import Any, Callable, Iterable, Iterator

from .api import NO_ANSWER, REFUSALS, TRY_AGAIN
from .ledger import FIELDS, planned
from .model import E7, Pair, Revision, Row, episode_of, id_of, plain
from .readers import NEVER
from .record import Json, Record, millis

# None if the thing was right, else what was wrong with it.
Verdicts = Iterator[str | None]
PROBES = ("probe_device", "probe_track", "probe_visits", "probe_zone")
LONGEST_CURSOR = 512
PROMISED_P99_S = 5
CLOCK_SLACK_MS = 3000
SMALL_GAP_S, READING_S = 3, 1
SHORT_WAIT_S = 3.2  # The manual adds 0.2 s to every wait, for batching.
# A delay counts from 0.5 s on, and is remembered by half as much again, for up to 20 s.
UNCOUNTED_DELAY_S, DELAY_MEMORY_S = 0.3, 20


def grouped(items: Iterable[Json], *names: str) -> dict[tuple[Any, ...], list[Json]]:
    groups: dict[tuple[Any, ...], list[Json]] = defaultdict(list)
    for item in items:
        groups[tuple(item[name] for name in names)].append(item)
    return groups


def same(what: object, got: list[Json], wanted: list[Json]) -> str | None:
    for index, (one, other) in enumerate(zip_longest(got, wanted)):
        if one != other:
            fields = one and other and sorted(name for name in {**one, **other} if one.get(name) != other.get(name))
            return f"{what}, item {index} {fields}: got {one}, wanted {other}"
    return None


def same_by_device(what: str, got: Iterable[Json], wanted: Iterable[Json]) -> Verdicts:
    ours, theirs = grouped(got, "device"), grouped(wanted, "device")
    return (same(f"{what} {device}", ours[device], theirs[device]) for device in sorted({*ours, *theirs}))


def matches(got: Any, wanted: Any) -> bool:
    """Objects may have more members than are wanted. All else must be equal."""
    if isinstance(wanted, dict):
        return isinstance(got, dict) and all(matches(got.get(name), value) for name, value in wanted.items())
    if isinstance(wanted, list):
        return isinstance(got, list) and len(got) == len(wanted) and all(map(matches, got, wanted))
    return bool(got == wanted)


def as_saved(row: Row) -> tuple[Any, ...]:
    return row.device, None if row.seq == row.time_ms else row.seq, row.time_ms, row.lon_e7, row.lat_e7


def saved(position: Json) -> tuple[Any, ...]:
    return (position["device"], position.get("seq"), millis(position["time"]), round(position["lon"] * E7),
            round(position["lat"] * E7))


def values(row: Json) -> tuple[Any, ...]:
    """All but `device` and `received_at`."""
    return tuple(row.get(name) for name in FIELDS[1:-1])


def as_sent(what: str, kept: list[Json], sent: list[Json]) -> Verdicts:
    """A retry may save a row again. A row without `received_at` gets the time at which it was logged."""
    copies = defaultdict(list)
    for row in kept:
        copies[values(row)].append(row["received_at"])
    for row in sent:
        earliest_ms = row["entry"]["since_ms"] - CLOCK_SLACK_MS
        holds = any(when == row["received_at"] if "received_at" in row else when >= earliest_ms
                    for when in copies.get(values(row), []))
        yield None if holds else f"{what} lost or changed {values(row)}, received at {row.get('received_at')}"
    firsts = zip_longest(copies, dict.fromkeys(map(values, sent)))
    yield next((f"{what} has {got} in place of {wanted}" for got, wanted in firsts if got != wanted), None)


def longer_than_short(waits: list[Json], delay_s: float) -> list[Json]:
    """A delay lengthens a wait by twice itself at most."""
    most_s = SHORT_WAIT_S + (2 * delay_s if delay_s > UNCOUNTED_DELAY_S else 0)
    return [wait for wait in waits if wait.get("ends_in_s", 0) > most_s]


def p99(delays_s: list[float]) -> float:
    return delays_s[len(delays_s) * 99 // 100]


def in_time(delays_s: list[float]) -> Verdicts:
    if delays_s:
        yield None if p99(delays_s) <= PROMISED_P99_S else f"p99 is {p99(delays_s):.1f} s over {len(delays_s)} alerts"


class Checks:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._finals = {final["operator"]: final for final in record.of("final")}

    def all(self) -> list[Callable[[], Verdicts]]:
        return [self.progress, self.nothing_lost, self.exactly_once, self.alternation, self.lingers, self.latency,
                self.exact_alerts, self.same_as_replay, self.readers, self.sinks, self.never_stale, self.visits,
                self.answers, self.stories, self.short_waits, self.verbatim, self.seen_stays, self.old_cursors,
                self.failover, self.replicas_agree, self.fair_share, self.abusers, self.slow_saves, self.other_load]

    def progress(self) -> Verdicts:
        yield from (event["cause"] for event in self._record.of("stuck"))
        yield None if self._record.of("end") else "the run did not reach its end"

    def nothing_lost(self) -> Verdicts:
        for operator, final in self._finals.items():
            kept = set(map(saved, final["positions"]))
            acknowledged = {as_saved(row) for row in self._acknowledged[operator]}
            yield from (None if row in kept else f"{operator} lost {row}" for row in acknowledged)
            yield from (f"{operator} has {row}, which was never sent" for row in kept - acknowledged)

    def exactly_once(self) -> Verdicts:
        for operator, log in self._logs:
            counts = Counter(alert["id"] for alert in log)
            for alert in log:
                yield (f"logged {counts[alert['id']]} times: {alert}" if counts[alert["id"]] > 1
                       else f"not the documented id: {alert}" if alert["id"] != id_of(alert)
                       else f"not the documented episode: {alert}"
                       if alert["type"] == "enter" and alert["episode"] != episode_of(alert)
                       else f"in the log of {operator}: {alert}" if alert["operator"] != operator else None)

    def alternation(self) -> Verdicts:
        for pair in self._pairs:
            turns = [alert for alert in pair if alert["type"] != "linger"]
            for index, (before, alert) in enumerate(zip(turns[:1] + turns, turns)):
                holds = (alert["type"] == ("enter", "exit")[index % 2]
                         and (alert["type"] == "enter" or alert["episode"] == before["episode"])
                         and (alert["epoch"], alert["seq"]) >= (before["epoch"], before["seq"])
                         and alert["revision"] >= before["revision"])
                yield None if holds else f"{alert} follows {before}"

    def lingers(self) -> Verdicts:
        for pair in self._pairs:
            for before, alert, after in zip([None, *pair], pair, [*pair[1:], None]):
                if alert["type"] == "linger":
                    holds = (before and (before["type"], before["episode"]) == ("enter", alert["episode"])
                             and (not after or (after["epoch"], after["seq"]) >= (alert["epoch"], alert["seq"])))
                    yield None if holds else f"{alert} lies between {before} and {after}"

    def latency(self) -> Verdicts:
        yield from in_time(self.delays_s(abused=False))

    def fair_share(self) -> Verdicts:
        yield from in_time(self.delays_s(abused=True))

    def abusers(self) -> Verdicts:
        """An abuser gets documented answers, and what it was acknowledged is judged."""
        for abuse in self._record.of("abuse"):
            yield None if any(each.startswith("2") for each in abuse["tally"]) else f"nothing was accepted: {abuse}"
            for outcome, count in abuse["tally"].items():
                holds = outcome.split()[0] in map(str, (NO_ANSWER, 200, 202, *REFUSALS, *TRY_AGAIN))
                yield None if holds else f"{abuse['name']} got {outcome} {count} times"
        for owed in self._record.of("owed"):
            yield None if matches(owed["got"], owed["wanted"]) else f"{owed['path']} is not judged: {owed['got']}"

    def slow_saves(self) -> Verdicts:
        """A wait lasts its length and twice the delay at most. Its end must then be saved, and read."""
        for wait in self._record.of("slow_wait"):
            most_s = SMALL_GAP_S + 3 * max(wait["saves_s"]) + READING_S
            yield None if wait["waited_s"] <= most_s else f"a wait took {wait['waited_s']:.1f} s, not {most_s:.1f}"

    def other_load(self) -> Verdicts:
        for load in self._record.of("load"):
            yield None if load["code"] == 0 and "promises=held" in load["last_line"] else load["last_line"]

    def delays_s(self, abused: bool) -> list[float]:
        """From sending the last position that an alert needed until a reader had it, before the first fault."""
        first, end = 0.0, 0.0
        for start in self._record.of("start"):
            calm_end = start["at"] + start["calm_s"] - PROMISED_P99_S
            first, end = (calm_end, calm_end + start["abuse_s"]) if abused else (0, calm_end)
        needed_by: dict[tuple[str, str, int, int], float] = {}
        for operator, rows in self._acknowledged.items():
            for track in self._tracks(operator):
                sent = 0.0
                for row in track:
                    sent = needed_by[operator, row.device, row.epoch, row.seq] = max(sent, rows[row]["began"])
        delays = []
        for operator, final in self._finals.items():
            for alert in final["alerts"]:
                decided_epoch = alert["epoch"] + (alert["decided_seq"] < alert["seq"])
                sent = needed_by.get((operator, alert["device"], decided_epoch, alert["decided_seq"]), end)
                if first <= sent < end:
                    delays.append(self._first_seen.get(alert["id"], float("inf")) - sent)
        return sorted(delays)

    def exact_alerts(self) -> Verdicts:
        rank = {"exit": 0, "enter": 1, "linger": 2}
        for operator, final in self._finals.items():
            if final["strict"]:
                logged = grouped(map(plain, final["alerts"]), "device", "zone")
                for track in self._tracks(operator):
                    for zone, revisions in self._revisions[operator].items():
                        yield same(f"{operator} {track[0].device!r} in {zone!r}",
                                   logged.pop((track[0].device, zone), []),
                                   list(Pair(operator, [revision for _, revision in revisions]).judge(track)))
                yield from (f"{operator} has alerts for the unknown pair {pair}" for pair in logged)
                for device, alerts in grouped(final["alerts"], "device").items():
                    moves = [alert for alert in alerts if alert["cause"] == "movement"]
                    yield same(f"the order of {operator} {device}", moves,
                               sorted(moves, key=lambda a: (a["epoch"], a["seq"], rank[a["type"]], a["zone"])))

    def same_as_replay(self) -> Verdicts:
        """Promise 6 holds for a device until something is presumed of it. `exact_alerts` allows nothing to be."""
        for event in self._record.of("replay"):
            ours, replayed = (grouped(alerts, "device")
                              for alerts in (self._finals[event["operator"]]["alerts"], event["alerts"]))
            for device in sorted({*ours, *replayed}):
                end = min((at for alerts in (ours[device], replayed[device])
                           for at, alert in enumerate(alerts) if "presumed" in alert), default=None)
                yield same(f"{event['operator']} {device}", ours[device][:end], replayed[device][:end])

    def readers(self) -> Verdicts:
        for (operator, reader), pages in self._pages.items():
            if operator in self._finals:
                got = [alert for page in pages for alert in page["answer"]["alerts"]]
                yield from same_by_device(reader, got, self._finals[operator]["alerts"])
            longest = max(len(page["answer"]["cursor"]) for page in pages)
            yield None if longest <= LONGEST_CURSOR else f"{reader} got a cursor of {longest} characters"

    def sinks(self) -> Verdicts:
        for (operator,), sinks in grouped(self._record.of("sink"), "operator").items():
            secret = base64.b64decode(sinks[0]["secret"].removeprefix("whsec_"))
            first: dict[str, Json] = {}
            for delivery in grouped(self._record.answered("delivery"), "sink")[operator,]:
                name, stamp, signature = delivery["signed"]
                mac = hmac.digest(secret, f"{name}.{stamp}.{delivery['body']}".encode(), "sha256")
                yield None if signature == "v1," + base64.b64encode(mac).decode() else f"badly signed: {delivery}"
                body = json.loads(delivery["body"])
                for alert in body.get("alerts", [body]):
                    yield same("a repeat", [alert], [first.setdefault(alert["id"], alert)])
            if operator in self._finals:
                yield from same_by_device(f"the sink of {operator}", first.values(), self._finals[operator]["alerts"])

    def never_stale(self) -> Verdicts:
        """An answer must hold all that was acknowledged, or that any reader had seen, before it was asked for."""
        yield from self._stale_pages()
        tracks = {(operator, track[0].device): track for operator in self._acknowledged
                  for track in self._tracks(operator)}
        logs = grouped((alert for final in self._finals.values() for alert in final["alerts"]), "operator", "device")
        for kind in PROBES:
            for probe in (each for each in self._record.of(kind) if each["status"] in (200, 404)):
                operator, subject, began = probe["operator"], probe["subject"], probe["began"]
                answer = probe["answer"] if probe["status"] == 200 else {}
                rows = [row for row in tracks.get((operator, subject), [])
                        if self._acknowledged[operator][row]["at"] < began]
                missing: list[Any]
                if kind == "probe_device":
                    judged = answer.get("position", {}).get("seq", 0)
                    missing = [row for count, row in enumerate(rows, 1) if judged < row.seq == count]
                    if missing and self._awaits_look_up(probe, missing[0]):
                        missing = missing[answer["held"]:]
                elif kind == "probe_track":
                    missing = sorted(set(map(as_saved, rows)) - set(map(saved, answer.get("positions", []))))
                elif kind == "probe_visits":
                    visits = {visit["episode"]: visit for visit in answer.get("visits", [])}
                    missing = [alert for alert in logs[operator, subject]
                               if self._first_seen.get(alert["id"], began) < began
                               and ("exited_at" if alert["type"] == "exit" else "episode")
                               not in visits.get(alert["episode"], {})]
                else:
                    missing = [revision.number for at, revision in self._revisions[operator][subject]
                               if at < began and revision.number > len(answer.get("revisions", []))]
                yield f"{probe['node']}{probe['path']} at {began:.1f} lacks {missing[:3]}" if missing else None

    def _awaits_look_up(self, probe: Json, unjudged: Row) -> bool:
        """Only positions that come after a differing copy wait while it is looked up. The answer must say so, and
        count them."""
        if not any(wait["reason"] == "look_up" for wait in probe["answer"].get("waits", [])):
            return False
        sends = self._acknowledged[probe["operator"]]
        sent = [row for row, send in sends.items()
                if row.device == unjudged.device and send["began"] < sends[unjudged]["at"]]
        return len({row[:3] for row in sent}) < len(sent)

    def _stale_pages(self) -> Verdicts:
        for (operator, reader), pages in self._pages.items():
            ids = {alert["id"] for (other, _), theirs in self._pages.items() if other == operator
                   for page in theirs for alert in page["answer"]["alerts"]}
            unread = sorted(ids, key=self._first_seen.__getitem__, reverse=True)
            read: set[str] = set()
            for page in pages:
                read.update(alert["id"] for alert in page["answer"]["alerts"])
                while unread and unread[-1] in read:
                    unread.pop()
                if page["answer"].get("caught_up"):
                    behind_s = page["began"] - self._first_seen[unread[-1]] if unread else 0
                    yield (f"{reader}: {page['node']} said caught_up at {page['began']:.1f} without {unread[-1]}, "
                           f"which was seen {behind_s:.3f} s earlier" if behind_s > 0 else None)

    def visits(self) -> Verdicts:
        for operator, final in self._finals.items():
            wanted: dict[str, Json] = {}
            for alert in final["alerts"]:
                visit = wanted.setdefault(alert["episode"], {"device": alert["device"], "zone": alert["zone"],
                                                             "entered_at": alert["time"], "exited_at": None})
                if alert["type"] == "exit":
                    visit.update(exited_at=alert["time"], dwell_s=alert["dwell_s"])
            listed, present = grouped(final["visits"], "episode"), grouped(final["present"], "episode")
            for episode, visit in wanted.items():
                got = [listed.pop((episode,), []), present.pop((episode,), [])]
                yield (None if matches(got, [[visit], [] if visit["exited_at"] else [visit]])
                       else f"{operator} {episode}: visits and zone give {got}, and the log {visit}")
            yield from (f"{operator} lists {episode}, which is not in the log" for episode in [*listed, *present])

    def answers(self) -> Verdicts:
        for send in self._record.answered("send"):
            wanted = {"saved": len(send["rows"]), "malformed": [{"line": line} for line in send["bad_lines"]]}
            yield None if matches(send["answer"], wanted) else f"got {send['answer']}, wanted {wanted}"
        for entry in self._record.answered("entry"):
            wanted = {"saved": len(entry["rows"]), "malformed": []}
            yield None if matches(entry["answer"], wanted) else f"got {entry['answer']}, wanted {wanted}"
        for kind in ("request", "send", "entry", "edit", "page", *PROBES, "probe_period"):
            for event in (each for each in self._record.of(kind) if each["status"] >= 400):
                status, headers = event["status"], event["headers"]
                holds = (headers.get("content-type", "").startswith("application/problem+json")
                         and event["answer"]["status"] == status and event["answer"]["detail"]
                         and ("retry-after" in headers if status in TRY_AGAIN
                              else status in REFUSALS if kind == "request"
                              else (kind, status) == ("probe_device", 404)))
                yield None if holds else f"{event['node']}{event['path']} at {event['at']:.1f}: {event['answer']}"

    def stories(self) -> Verdicts:
        for claim in self._record.of("claim"):
            yield (None if matches(claim["got"], claim["wanted"])
                   else f"{claim['operator']}: {claim['what']}: got {claim['got']}, wanted {claim['wanted']}")

    def short_waits(self) -> Verdicts:
        """Only its operator's own delay or a slow node may lengthen a wait. A slow node shows in the probes, which
        only read, and so wait for no operator's positions. Each story must also pass once without that excuse."""
        for wait in self._record.of("short_wait"):
            delay_s = max([wait["own_delay_s"], *(
                probe["at"] - probe["began"] for kind in PROBES for probe in self._record.answered(kind)
                if probe["began"] < wait["at"] < probe["at"] + DELAY_MEMORY_S)])
            long = longer_than_short(wait["waits"], delay_s)
            yield f"{wait['operator']} waits too long for a delay of {delay_s:.2f} s: {long}" if long else None
        for (story,), tellings in grouped(self._record.of("short_wait"), "story").items():
            always = all(longer_than_short(each["waits"], each["own_delay_s"]) for each in tellings)
            yield f"{story} never has a short wait: {[each['waits'] for each in tellings]}" if always else None

    def verbatim(self) -> Verdicts:
        """Each field of each of the ledger's rows reads back as it was sent, in the order of first arrival."""
        entries = self._record.answered("entry")
        sent = grouped(({**row, "entry": entry} for entry in entries for row in entry["rows"]), "device")
        for ledger in self._record.of("ledger"):
            for form in ("json", "csv"):
                kept = grouped(ledger[form], "device")
                for device, rows in sent.items():
                    name = "'" + device[0] if form == "csv" and device[0].lstrip("'")[0] in "=+-@" else device[0]
                    yield from as_sent(f"{form} {name!r}", kept.pop((name,), []), rows)
                yield from (f"{form} has {device}, which was never sent" for device in kept)
            for probe in self._record.answered("probe_period"):
                first_ms, end_ms = probe["period"]
                rows = [row for row in sent[probe["subject"],] if first_ms <= row.get("time", -1) < end_ms]
                got = {values(planned(each)) for each in probe["answer"]["positions"] if "time" in each}
                due = {values(row) for row in rows if row["entry"]["at"] < probe["began"]}
                wrong = [*(due - got), *(got - set(map(values, rows)))]
                yield f"{probe['node']}{probe['path']} lacks or adds {wrong[:3]}" if wrong else None

    def seen_stays(self) -> Verdicts:
        """What a reader saw starts each device's last log, also where our clock or the order of arrival decided it."""
        told = {event["operator"]: event["alerts"] for event in self._record.of("story")}
        for look in self._record.of("last_look"):
            operator, log = look["operator"], grouped(look["alerts"], "device")
            read = [alert for page in self._pages.get((operator, f"{operator} poll"), [])
                    if page["at"] < look["began"] for alert in page["answer"]["alerts"]]
            for device, alerts in grouped(told.get(operator, read), "device").items():
                yield same(f"{operator} {device}", log[device][:len(alerts)], alerts)

    def old_cursors(self) -> Verdicts:
        for reread in self._record.of("reread"):
            pages = [page["answer"] for page in self._pages[reread["operator"], reread["reader"]]]
            count = [page["cursor"] for page in pages].index(reread["cursor"]) + 1
            before = [alert for page in pages[:count] for alert in page["alerts"]]
            yield from same_by_device(f"{reread['reader']} from {reread['cursor']}", before + reread["alerts"],
                                      self._finals[reread["operator"]]["alerts"])

    def failover(self) -> Verdicts:
        """While one node stays away, each fleet's positions are saved."""
        for (operator,), sends in grouped(self._record.answered("send"), "operator").items():
            for absence in (each for each in self._record.of("absence") if each["at"] < sends[-1]["began"]):
                saved_some = any(absence["began"] < send["at"] < absence["at"] for send in sends)
                yield None if saved_some else f"{operator} saved nothing from {absence['began']:.1f} s on"

    def replicas_agree(self) -> Verdicts:
        for (node,), samples in grouped(self._record.of("metrics"), "node").items():
            for name in NEVER:
                most = max(sample[name] for sample in samples if name in sample)
                yield f"{node} counted {most:.0f} in {name}" if most else None

    @cached_property
    def _logs(self) -> list[tuple[str, list[Json]]]:
        return [(event["operator"], event["alerts"])
                for event in self._record.of("final") + self._record.of("last_look")]

    @cached_property
    def _pairs(self) -> list[list[Json]]:
        return [pair for _, log in self._logs for pair in grouped(log, "device", "zone").values()]

    @cached_property
    def _pages(self) -> dict[tuple[Any, ...], list[Json]]:
        return grouped(self._record.answered("page"), "operator", "reader")

    @cached_property
    def _first_seen(self) -> dict[str, float]:
        return {alert["id"]: page["at"] for page in self._record.answered("page")[::-1]
                for alert in page["answer"]["alerts"]}

    @cached_property
    def _acknowledged(self) -> dict[str, dict[Row, Json]]:
        """Each operator's rows in the order sent, with when each was first sent and first acknowledged."""
        rows: dict[str, dict[Row, Json]] = defaultdict(dict)
        began: dict[tuple[str, Row], float] = {}
        for send in self._record.of("send"):
            for row in map(Row._make, send["rows"]):
                first_try = began.setdefault((send["operator"], row), send["began"])
                if send["status"] == 200:
                    rows[send["operator"]].setdefault(row, {"began": first_try, "at": send["at"]})
        return rows

    def _tracks(self, operator: str) -> list[list[Row]]:
        """The first copy of each position, by device, in device sequence."""
        tracks: dict[str, list[Row]] = defaultdict(list)
        for row in sorted({row[:3]: row for row in reversed(self._acknowledged[operator])}.values()):
            tracks[row.device].append(row)
        return list(tracks.values())

    @cached_property
    def _revisions(self) -> dict[str, dict[str, list[tuple[float, Revision]]]]:
        """By operator and zone, with when each was acknowledged."""
        revisions: dict[str, dict[str, list[tuple[float, Revision]]]] = defaultdict(lambda: defaultdict(list))
        for edit in (each for each in self._record.of("edit") if each["status"] in (200, 202)):
            for feature in edit["features"]:
                history = revisions[edit["operator"]][feature["id"]]
                history.append((edit["at"], Revision.of(feature, len(history) + 1)))
        return revisions
