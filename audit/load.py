"""Other operators' load, from `waypost bench`, which checks its own alerts too."""

import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from .api import PATIENCE_S, Api, until

# At this scale a fleet's natural rate is 16,000 positions a second. It is played faster.
SCALE = 0.02
WARM_UP_S = 20


class Load:
    def __init__(self, launcher: Path, admin: Api, folder: Path, seed: int, rate: int, duration_s: float) -> None:
        self._admin, self._log = admin, folder / "bench.log"
        with self._log.open("wb") as log:
            self._bench = subprocess.Popen(
                [str(launcher), "bench", "day", "--disturbed", "--punctual", f"--scale={SCALE}", f"--seed={seed}",
                 f"--rate={rate}", f"--duration={duration_s:.0f}s", f"--patience={PATIENCE_S:.0f}",
                 "--url", ",".join(admin.urls)],
                env={**os.environ, "WAYPOST_KEY": admin.key}, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def await_warm(self) -> None:
        until("bench is sending", lambda: self._bench.poll() is not None or "p99" in self._log.read_text())
        time.sleep(WARM_UP_S)

    def finish(self) -> None:
        with suppress(subprocess.TimeoutExpired):
            self._bench.wait(PATIENCE_S)
        self.close()
        self._admin.recorder.add("load", code=self._bench.wait(), last_line=self._log.read_text().splitlines()[-1])

    def close(self) -> None:
        self._bench.kill()
