"""Migrates a set under traffic, on disks that have little room beside their stores.

Each member gets a tmpfs of its own, so it needs root. After the load, that is cut to the store's
size and the spare room.
`underway bench` then migrates to format 2 and back, with all its checks.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from build_cost import ROOT
from pinned_sets import Layout, System, running


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--underway", type=Path, default=ROOT / "build/underway")
    add("--documents", type=int, default=8_000_000, help="invoices of 1 KB")
    add("--members", type=int, default=3)
    add("--cache-gb", type=float, default=1, help="for each member")
    add("--rate", type=int, default=3000, help="operations a second, one in six a write")
    add("--spare-share", type=float, default=0.25, help="of the store")
    add("--spare-mb", type=int, default=2048, help="besides that share. The log comes out of it")
    add("--port", type=int, default=27317, help="the first member's")
    add("--out", type=Path, default=ROOT / "build/migration-room", help="for the logs")
    return parser.parse_args()


def stored_bytes(disk: Path) -> int:
    du = subprocess.run(["du", "-sB1", disk / "store"], capture_output=True, check=False)
    return int(du.stdout.split()[0])


def migrate(command: list[str], disks: list[Path]) -> int:
    least_free = sys.maxsize
    with subprocess.Popen(command) as generator:
        while generator.poll() is None:
            least_free = min(least_free, *(shutil.disk_usage(disk).free for disk in disks))
            time.sleep(0.05)
    print(f"The least free on any disk was {least_free >> 20} MiB", flush=True)
    return generator.returncode


def main() -> int:
    options = parse_arguments()
    options.out.mkdir(parents=True, exist_ok=True)
    cores = sorted(os.sched_getaffinity(0))
    each = max(1, len(cores) // (options.members + 1))
    member_cores = [cores[i * each :][:each] or cores for i in range(options.members)]
    with contextlib.ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        disks = [root / str(i) for i in range(options.members)]
        for disk in disks:
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", disk], check=True)
            cleanup.callback(subprocess.run, ["umount", "--lazy", str(disk)], check=True)
        # A short log, as on a disk that was always this full.
        layout = Layout(
            root,
            options.port,
            member_cores,
            options.cache_gb,
            serve_flags=("--log-retention-mb=256",),
        )
        cleanup.enter_context(
            running(System("underway", options.underway), layout, options.out, root)
        )
        bench = [str(options.underway), "bench", f"--uri={layout.uri}", "--reuse", "--balance"]
        bench.append(f"--documents={options.documents}")
        subprocess.run([*bench, "--load-only"], check=True)
        for disk in disks:
            stored = stored_bytes(disk)
            size = int(stored * (1 + options.spare_share)) + (options.spare_mb << 20)
            print(f"A store of {stored >> 20} MiB gets a disk of {size >> 20} MiB", flush=True)
            subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
        bench += [f"--rate={options.rate}", "--seconds=5", "--job=migrate"]
        return migrate(bench, disks) or migrate(bench, disks)


if __name__ == "__main__":
    sys.exit(main())
