import subprocess

import pytest
from harness import ROOT


@pytest.fixture(scope="module")
def older():
    """The binary of the release that a rolling upgrade starts from."""
    script = ROOT / "tools" / "older-release.sh"
    result = subprocess.run([script], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout.strip() or pytest.skip(result.stderr.strip())
