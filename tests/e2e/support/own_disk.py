"""A small file system of a member's own, which really fills."""

import contextlib
import os
import shutil
import subprocess

from harness import lack
from pymongo.errors import OperationFailure

OUT_OF_DISK_SPACE = 14031


@contextlib.contextmanager
def own_disk(member, megabytes, part=""):
    place = member.dir / part
    place.mkdir(parents=True, exist_ok=True)
    command = ["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "tmpfs", place]
    if subprocess.run(command, capture_output=True, check=False).returncode != 0:
        lack("it needs the right to mount")
    try:
        yield
    finally:
        if member.running:
            member.kill()
        subprocess.run(["umount", "--lazy", place], check=True)


@contextlib.contextmanager
def read_only(place):
    command = ["mount", "--bind", "-o", "ro", place, place]
    if subprocess.run(command, capture_output=True, check=False).returncode != 0:
        lack("it needs the right to mount")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", place], check=True)


def leave_free(member, megabytes):
    """It only ever takes space, and never lets go of what it has taken."""
    with (member.dir / "filler").open("ab") as filler:
        more = shutil.disk_usage(member.dir).free - (megabytes << 20)
        if more > 0:
            os.posix_fallocate(filler.fileno(), filler.tell(), more)


def table_bytes(member):
    return member.client.admin.command("serverStatus")["storageEngine"]["tableBytes"]


def refuses_inserts(collection):
    try:
        collection.insert_one({})
    except OperationFailure as error:
        return error.code == OUT_OF_DISK_SPACE
    return False


def fill(path):
    """Takes every free byte of the disk, as another program might."""
    with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))
