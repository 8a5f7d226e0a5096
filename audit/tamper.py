"""Plants one fault at a time in a sound record, to show that the check meant for it fails."""

from pathlib import Path
from typing import Callable

from .checks import Checks
from .model import Row
from .readers import NEVER
from .record import Json, Record


def log(record: Record) -> list[Json]:
    alerts: list[Json] = record.of("final")[0]["alerts"]
    return alerts


def first(record: Record, kind: str) -> Json:
    """Of a finished stay, since an open one may have nothing that a planted fault could contradict."""
    finished = {alert["episode"] for alert in log(record) if alert["type"] == "exit"}
    return next(alert for alert in log(record) if alert["type"] == kind and alert["episode"] in finished)


def lose_a_position(record: Record) -> None:
    final = record.of("final")[0]
    lost = {**final["positions"][0], "received_at": None}
    final["positions"] = [each for each in final["positions"] if {**each, "received_at": None} != lost]


def drop_a_whole_visit(record: Record) -> None:
    episode = first(record, "exit")["episode"]
    log(record)[:] = [alert for alert in log(record) if alert["episode"] != episode]


def move_last(record: Record, alert: Json) -> None:
    log(record).remove(alert)
    log(record).append(alert)


def delay_the_readers(record: Record) -> None:
    record.of("start")[0]["calm_s"] = 3600
    for page in record.of("page"):
        page["at"] += 6


def full_page(record: Record) -> list[Json]:
    alerts: list[Json] = next(page["answer"]["alerts"] for page in record.answered("page") if page["answer"]["alerts"])
    return alerts


def answer_from_the_past(kind: str) -> Callable[[Record], None]:
    return lambda record: record.answered(kind)[-1].update(status=404)


def excuse_an_old_answer(held: int, reason: str) -> Callable[[Record], None]:
    return lambda record: record.answered("probe_device")[-1].update(
        answer={"held": held, "waits": [{"reason": reason}]})


def blame_a_later_copy(record: Record) -> None:
    probe = record.answered("probe_device")[-1]
    send = next(send for send in record.answered("send") if send["operator"] == probe["operator"])
    copy = Row._make(send["rows"][0])._replace(device="copied", seq=1)
    for at, row in enumerate([copy, copy._replace(lat_e7=copy.lat_e7 + 1)]):
        record.of("send").append({**send, "rows": [row], "began": at, "at": at + 0.5})
    probe.update(subject="copied", answer={"held": 1, "waits": [{"reason": "look_up"}]})


def hide_a_long_wait_behind_a_slow_read(record: Record) -> None:
    probe = record.answered("probe_zone")[-1]
    probe["at"] = probe["began"] + 1
    add("short_wait", at=probe["at"], story="", operator="", own_delay_s=0, waits=[{"ends_in_s": 3.21}])(record)


def claim_to_be_caught_up(record: Record) -> None:
    polls = [page for page in record.answered("page") if "caught_up" in page["answer"]]
    polls[0]["answer"]["caught_up"], polls[0]["began"] = True, polls[-1]["at"]


def delay_the_readers_beside_abuse(record: Record) -> None:
    delay_the_readers(record)
    record.of("start")[0].update(calm_s=0, abuse_s=3600)


def add(kind: str, **event: object) -> Callable[[Record], None]:
    return lambda record: record.of(kind).append(event)


def silence_a_story(record: Record) -> None:
    next(claim for claim in record.of("claim") if claim["what"] == "the log" and claim["got"])["got"].pop()


def nudge(item: Json, name: str) -> None:
    item[name] += 1


TAMPERINGS: list[tuple[str, str, Callable[[Record], object]]] = [
    ("progress", "cut the run short", lambda record: record.of("end").clear()),
    ("nothing_lost", "lose a position", lose_a_position),
    ("exactly_once", "log an alert twice", lambda record: log(record).append(first(record, "exit"))),
    ("exactly_once", "change an id", lambda record: first(record, "exit").update(id="0" * 32)),
    ("exactly_once", "leak an alert", lambda record: log(record).append(record.of("final")[1]["alerts"][0])),
    ("alternation", "drop an enter", lambda record: log(record).remove(first(record, "enter"))),
    ("lingers", "linger after the exit", lambda record: move_last(record, first(record, "linger"))),
    ("latency", "delay the readers", delay_the_readers),
    ("exact_alerts", "drop a whole visit", drop_a_whole_visit),
    ("exact_alerts", "change a dwell", lambda record: first(record, "exit").update(dwell_s=-1)),
    ("same_as_replay", "drop a whole visit", drop_a_whole_visit),
    ("readers", "skip an alert", lambda record: full_page(record).pop()),
    ("readers", "repeat an alert", lambda record: full_page(record).append(full_page(record)[0])),
    ("sinks", "deliver nothing", lambda record: record.of("delivery").clear()),
    ("sinks", "sign with another secret", lambda record: record.of("sink")[0].update(secret="whsec_AAAA")),
    ("never_stale", "claim to be caught up", claim_to_be_caught_up),
    *(("never_stale", f"forget for a {kind}", answer_from_the_past(kind))
      for kind in ("probe_device", "probe_track", "probe_zone")),
    ("never_stale", "hold positions for no reason", excuse_an_old_answer(10_000, "counter")),
    ("never_stale", "blame a look-up for positions that are not held", excuse_an_old_answer(0, "look_up")),
    ("never_stale", "blame a look-up for positions from before the copy", blame_a_later_copy),
    ("visits", "hide a visit", lambda record: record.of("final")[0]["visits"].pop()),
    ("answers", "miscount saved rows", lambda record: record.answered("send")[0]["answer"].update(saved=0)),
    ("stories", "drop a story's alert", silence_a_story),
    ("verbatim", "move a position by a centimetre", lambda record: nudge(record.of("ledger")[0]["json"][0], "lat")),
    ("verbatim", "reverse the order of arrival", lambda record: record.of("ledger")[0]["csv"].reverse()),
    ("seen_stays", "change an alert that was read",
     lambda record: nudge(next(each for each in record.of("story") if each["alerts"])["alerts"][0], "decided_seq")),
    ("old_cursors", "repeat an alert", lambda record: record.of("reread")[0]["alerts"].append(log(record)[0])),
    ("failover", "save nothing without a node", add("absence", began=0, at=1)),
    ("replicas_agree", "count a divergence", lambda record: record.of("metrics")[0].update({NEVER[0]: 1})),
    ("replicas_agree", "count a fault in judging", lambda record: record.of("metrics")[0].update({NEVER[1]: 1})),
    ("fair_share", "delay the readers beside abuse", delay_the_readers_beside_abuse),
    ("abusers", "answer an abuser with a 500", add("abuse", name="flood", tally={"200": 1, "500": 1})),
    ("abusers", "refuse with no Retry-After", add("abuse", name="flood", tally={"200": 1, "malformed 429": 1})),
    ("abusers", "leave an abuser unjudged", add("owed", path="", got={"devices": []}, wanted={"devices": [{}]})),
    ("slow_saves", "stop a wait", add("slow_wait", waited_s=40, saves_s=[0.6])),
    ("short_waits", "lengthen a wait with no delay",
     add("short_wait", at=0, story="", operator="", own_delay_s=0, waits=[{"ends_in_s": 3.21}])),
    ("short_waits", "lengthen every wait of a story behind slow reads", hide_a_long_wait_behind_a_slow_read),
    ("other_load", "fail bench", add("load", code=1, last_line="bench day: promises=broken")),
]


def violations(record: Record, check: str) -> int:
    return sum(verdict is not None for verdict in getattr(Checks(record), check)())


def all_are_caught(path: Path) -> bool:
    sound = Record(path)
    before = {check: violations(sound, check) for check in {check for check, _, _ in TAMPERINGS}}
    missed = 0
    for check, what, tamper in TAMPERINGS:
        record = Record(path)
        tamper(record)
        caught = violations(record, check) > before[check]
        missed += not caught
        print(f"{check:15} {'caught' if caught else 'MISSED'}  {what}")
    return not missed
