"""Stalls a local node's syncs, through the Java agent that waypost's own fault test uses."""

import shutil
from pathlib import Path
from zipfile import ZipFile

MANIFEST = "Manifest-Version: 1.0\nPremain-Class: dev.waypost.chaos.SyncAgent\nCan-Retransform-Classes: true\n"


class Disks:
    def __init__(self, folder: Path) -> None:
        self._agent = folder / "agent.jar"
        with ZipFile(self._agent, "w") as jar:
            jar.writestr("META-INF/MANIFEST.MF", MANIFEST)

    def java_option(self, data: Path) -> str:
        """For a node that is about to start. The agent's copy of its last life is of no use here."""
        shutil.rmtree(data.with_suffix(".disk"), ignore_errors=True)
        return f"-javaagent:{self._agent}={data},{data.with_suffix('.disk')}"

    @staticmethod
    def stall(data: Path, each_sync_s: float) -> None:
        draft = data.with_suffix(".disk") / "stall.draft"
        draft.write_text(str(round(each_sync_s * 1e9)))
        draft.replace(draft.with_suffix(""))
