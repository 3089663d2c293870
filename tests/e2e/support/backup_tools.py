"""Makes a backup look like one of an earlier release."""

import bson


def set_origin(backup, text):
    """Releases before 0.6.1 kept no copy of it in the manifest, and those before 0.5 had none."""
    (backup / "ORIGIN").write_text(text) if text else (backup / "ORIGIN").unlink()
    manifest = bson.decode((backup / "manifest").read_bytes())
    del manifest["origin"]
    (backup / "manifest").write_bytes(bson.encode(manifest))
