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
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
COMMANDS = ROOT / "build" / "compile_commands.json"
PASSES = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "underway", "tidy")
TIDY = ["clang-tidy-19", "-p", str(COMMANDS.parent), "--quiet"]
JOBS = len(os.sched_getaffinity(0))


@functools.cache
def digest(path: str | Path) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def inputs() -> dict[Path, list[str]]:
    """For each compiled file, all that the linter's verdict depends on."""
    version = subprocess.check_output([TIDY[0], "--version"], text=True)
    common = [*TIDY, version, digest(ROOT / ".clang-tidy")]
    found: dict[Path, list[str]] = defaultdict(common.copy)
    for entry in json.loads(COMMANDS.read_text()):
        found[Path(entry["file"]).resolve()].append(entry["command"])
    scan = ["clang-scan-deps-19", f"-compilation-database={COMMANDS}", "-format=experimental-full"]
    for unit in json.loads(subprocess.check_output([*scan, "-j", str(JOBS)]))["translation-units"]:
        for command in unit["commands"]:
            hashes = (digest(path) for path in command["file-deps"])
            found[Path(command["input-file"]).resolve()].extend(hashes)
    return dict(found)


def mark_of(parts: list[str]) -> Path:
    text = "\n".join(sorted({part.replace(str(ROOT), "") for part in parts}))
    return PASSES / hashlib.sha256(text.encode()).hexdigest()


def passes(source: Path) -> bool:
    result = subprocess.run([*TIDY, source], capture_output=True, text=True)
    if result.returncode != 0:
        print(f"{result.stdout}{result.stderr}FAILED {source.relative_to(ROOT)}", flush=True)
    return result.returncode == 0


def main() -> int:
    sources = [Path(name).resolve() for name in sys.argv[1:]]
    marks = {source: mark_of(parts) for source, parts in inputs().items()}
    if unbuilt := [str(source) for source in sources if source not in marks]:
        sys.exit(f"FAILED: no target compiles {', '.join(unbuilt)}")
    due = [source for source in sources if not marks[source].exists()]
    due.sort(key=lambda source: -source.stat().st_size)
    print(f"clang-tidy: {len(sources) - len(due)} of {len(sources)} files have passed before")
    with ThreadPoolExecutor(JOBS) as pool:
        passed = [source for source, ok in zip(due, pool.map(passes, due), strict=True) if ok]

    digest.cache_clear()
    now = inputs()  # A file that was edited meanwhile may have been read in either state.
    PASSES.mkdir(parents=True, exist_ok=True)
    for source in passed:
        if mark_of(now[source]) == marks[source]:
            marks[source].touch()
    return 0 if passed == due else 1


if __name__ == "__main__":
    sys.exit(main())
