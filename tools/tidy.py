"""Runs clang-tidy on the given files, but for those that have passed with the same inputs.

A pass is remembered under the hash of the linter's version and settings, the compiler's flags, and
the contents of the file and of all that it includes. Every clone on a machine shares the passes.
"""

import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
COMMANDS = ROOT / "build" / "compile_commands.json"
PASSES = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "underway", "tidy")
TIDY = ["clang-tidy-19", "-p", str(COMMANDS.parent), "--quiet"]
JOBS = len(os.sched_getaffinity(0))


@functools.cache
def digest(path: str, _modified: int) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


@dataclass
class Inputs:
    """All that the linter's verdict on one file depends on."""

    settings: set[str]
    files: set[str]

    def mark(self) -> Path:
        parts = [setting.replace(str(ROOT), "") for setting in self.settings]
        parts += {digest(path, os.stat(path).st_mtime_ns) for path in self.files}
        return PASSES / hashlib.sha256("\n".join(sorted(parts)).encode()).hexdigest()


def find_inputs() -> dict[Path, Inputs]:
    version = subprocess.check_output([TIDY[0], "--version"], text=True)
    found: dict[Path, Inputs] = {}
    for entry in json.loads(COMMANDS.read_text()):
        common = Inputs({*TIDY, version}, {str(ROOT / ".clang-tidy")})
        found.setdefault(Path(entry["file"]).resolve(), common).settings.add(entry["command"])
    scan = ["clang-scan-deps-19", f"-compilation-database={COMMANDS}", "-format=experimental-full"]
    for unit in json.loads(subprocess.check_output([*scan, "-j", str(JOBS)]))["translation-units"]:
        for command in unit["commands"]:
            found[Path(command["input-file"]).resolve()].files.update(command["file-deps"])
    return found


def passes(source: Path, inputs: Inputs) -> bool:
    mark = inputs.mark()
    result = subprocess.run([*TIDY, source], capture_output=True, text=True)
    if result.returncode != 0:
        print(f"{result.stdout}{result.stderr}FAILED {source.relative_to(ROOT)}")
    elif inputs.mark() == mark:  # A file that was edited meanwhile was read in either state.
        mark.touch()
    return result.returncode == 0


def main() -> int:
    sources, inputs = [Path(name).resolve() for name in sys.argv[1:]], find_inputs()
    if unbuilt := [str(source) for source in sources if source not in inputs]:
        sys.exit(f"FAILED: no target compiles {', '.join(unbuilt)}")
    due = [source for source in sources if not inputs[source].mark().exists()]
    due.sort(key=lambda source: -source.stat().st_size)
    print(f"clang-tidy: {len(sources) - len(due)} of {len(sources)} files have passed before")
    PASSES.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(JOBS) as pool:
        verdicts = list(pool.map(lambda source: passes(source, inputs[source]), due))
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
