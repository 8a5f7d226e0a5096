"""Times a small gap's wait while saves are steadily slow."""

import threading
import time
from contextlib import suppress

from .api import Api, Stuck, until
from .stage import FAR, IN, YARD, Stage, Story, trip

SETTLING_S, PATIENCE_S = 4, 40


def time_a_wait(admin: Api) -> None:
    """Another device keeps sending, so that the operator always has a save under way."""
    stage = Stage(admin, f"audit-slow-{time.time_ns()}", Story("slow_saves", lambda _: None, 0, True))
    stage.zone(YARD)
    saves_s: list[float] = []
    done = threading.Event()

    def keep_sending() -> None:
        while not done.is_set():
            began = time.monotonic()
            stage.send(trip([FAR], len(saves_s) + 1, device="other"))
            saves_s.append(time.monotonic() - began)
    sender = threading.Thread(target=keep_sending, daemon=True)
    sender.start()
    time.sleep(SETTLING_S)
    stage.send(trip([FAR]) + trip([IN], 3))
    began = time.monotonic()
    with suppress(Stuck):
        until("the gap is given up", stage.api.alerts, PATIENCE_S)
    waited_s = time.monotonic() - began
    done.set()
    sender.join()
    admin.recorder.add("slow_wait", waited_s=waited_s, saves_s=saves_s)
