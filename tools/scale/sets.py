"""The sets of a run, read from the same file that `underway fleet` takes."""

from dataclasses import dataclass
from pathlib import Path
from urllib.parse import parse_qs, urlsplit


@dataclass(frozen=True)
class ReplicaSet:
    name: str
    uri: str
    addresses: list[str]


def read_sets(path: Path) -> list[ReplicaSet]:
    """Each URI must list every member, with its port, and give `replicaSet`."""
    uris = filter(None, (line.partition("#")[0].strip() for line in path.read_text().splitlines()))
    return [
        ReplicaSet(
            parse_qs(urlsplit(uri).query)["replicaSet"][0], uri, urlsplit(uri).netloc.split(",")
        )
        for uri in uris
    ]
