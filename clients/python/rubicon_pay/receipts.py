"""Offline verification of receipts."""

import json
import subprocess
import tempfile
from collections.abc import Mapping
from pathlib import Path

from .actions import JsonObject


class ProofError(Exception):
    """A receipt does not prove its claim on the given chain."""


def verify_receipt(
    receipt: Mapping[str, object], genesis_path: Path, executable: str = "rubicon"
) -> JsonObject:
    """Check `receipt` offline with `rubicon verify`, and return its claim, or raise ProofError.

    A valid receipt can prove a failure or a bounce, so check the claim's `status` and `payment`.
    """
    with tempfile.TemporaryDirectory() as directory:
        receipt_path = Path(directory) / "receipt.json"
        receipt_path.write_text(json.dumps(receipt))
        command = [executable, "verify", str(receipt_path), f"--genesis={genesis_path}", "--json"]
        process = subprocess.run(command, capture_output=True, encoding="utf-8", check=False)
    if process.returncode != 0:
        raise ProofError(process.stderr.strip())
    claim: JsonObject = json.loads(process.stdout)["claim"]
    return claim
