"""What the checkout holds: its files, modules and test classes, and which modules have changed."""

import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
HAS_TESTS = re.compile(r"^ *@(Test|ParameterizedTest|RepeatedTest|TestFactory|TestTemplate|Property|Example)\b", re.M)


def git(*arguments: str) -> list[str]:
    output = subprocess.run(["git", *arguments], cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout
    return [each for each in re.split("[\0\n]", output) if each]


def files() -> list[str]:
    """Committed or not, but without what is ignored."""
    listed = git("ls-files", "-z", "--cached", "--others", "--exclude-standard")
    return sorted({file for file in listed if (ROOT / file).exists()})


def modules() -> list[str]:
    return re.findall("<module>(.*)</module>", (ROOT / "pom.xml").read_text())


def classes(module: str, ending: str = "Test", holding: str = "") -> list[str]:
    """The full names of a module's classes that have tests, end so, and hold that text."""
    folder = ROOT / module / "src/test/java"
    return [".".join(file.relative_to(folder).with_suffix("").parts) for file in sorted(folder.rglob(f"*{ending}.java"))
            if HAS_TESTS.search(text := file.read_text()) and holding in text]


def short(name: str) -> str:
    return name.rpartition(".")[2]


def changed_modules(base: str | None) -> list[str]:
    """Since this branch left `base`, which is its upstream or else `main`. The parent's pom is part of each module."""
    branch = git("rev-parse", "--symbolic-full-name", "HEAD")
    base = base or "".join(git("for-each-ref", "--format=%(upstream)", *branch)) or "main"
    changed = [*git("diff", "-z", "--name-only", "--no-renames", "--merge-base", base),
               *git("ls-files", "-z", "--others", "--exclude-standard")]
    return [module for module in modules()
            if any(file == "pom.xml" or file.startswith(f"{module}/") for file in changed)]
