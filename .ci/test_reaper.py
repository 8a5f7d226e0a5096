import os
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

HANGS = """
void main() throws Exception {
  Thread.ofVirtual().name("stuck-here").start(() -> new Semaphore(0).acquireUninterruptibly());
  IO.println(ProcessHandle.current().pid());
  Thread.sleep(Long.MAX_VALUE);
}
"""


def reaper(*command: str) -> subprocess.Popen[str]:
    return subprocess.Popen([sys.executable, Path(__file__).with_name("reaper.py"), *command],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


class ReaperTest(unittest.TestCase):
    def test_a_failure_is_passed_on_and_no_orphan_is_left(self) -> None:
        with reaper("600", "sh", "-c", "setsid sleep 60 & echo $!; exit 3") as job:
            orphan = int(job.communicate(timeout=50)[0])
        self.assertNotEqual(job.returncode, 0)
        self.assertRaises(ProcessLookupError, os.kill, orphan, 0)

    def test_a_command_that_takes_too_long_fails(self) -> None:
        with reaper("1", "sleep", "600") as job:
            self.assertIn("TIMED OUT after 1 s", job.communicate()[0])
            self.assertEqual(job.returncode, 1)

    def test_a_jvm_that_hangs_leaves_its_threads_and_is_ended(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            (source := Path(folder, "Hangs.java")).write_text(HANGS)
            with reaper("600", "bash", "-c", f"$JAVA_HOME/bin/java {source}; true") as job:
                assert job.stdout
                jvm = int(job.stdout.readline())
                job.send_signal(signal.SIGALRM)
                self.assertIn('"stuck-here" virtual', job.stdout.read())
        self.assertEqual(job.returncode, 1)
        self.assertFalse(Path(f"/proc/{jvm}").exists())
