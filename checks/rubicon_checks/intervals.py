"""Notes the start or the end of a round of faults in a run's `faults.jsonl`.

It imports no dependency, so that it delays no fault.
"""

import argparse
import json
import time
from pathlib import Path

FAULTS_FILE = "faults.jsonl"


def mark_round(directory: Path, is_start: bool) -> None:
    now_ms, start_file = time.time_ns() // 1_000_000, directory / "round_start_ms"
    if is_start:
        start_file.write_text(str(now_ms))
        return
    with (directory / FAULTS_FILE).open("a") as file:
        print(json.dumps({"start_ms": int(start_file.read_text()), "at_ms": now_ms}), file=file)
    start_file.unlink()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="rubicon_checks.intervals", description=__doc__)
    parser.add_argument("directory", type=Path, help="the run's directory")
    parser.add_argument("boundary", choices=["start", "end"])
    arguments = parser.parse_args()
    mark_round(arguments.directory, arguments.boundary == "start")
