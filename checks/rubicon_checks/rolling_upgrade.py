"""Takes a running local chain from release 0.5.0 to the latest protocol version."""

import subprocess
import time
from functools import partial
from pathlib import Path

from .cluster import Node
from .hashes import LATEST_PROTOCOL_VERSION
from .inputs import read_topology
from .member_changes import CHANGE_TIMEOUT_S, read_status
from .record import EventWriter, get_time_ms, wait_until

READY_TIMEOUT_S = 40
# How long each mix of old and new processes serves the traffic.
RESTART_INTERVAL_S = 1


def replace_binaries(nodes: list[Node], binary: Path, writer: EventWriter) -> None:
    """Restarts one of `nodes` at a time with `binary`, and waits until it is ready."""
    for node in nodes:
        start_ms = get_time_ms()
        node.process.terminate()
        node.process.wait(READY_TIMEOUT_S)
        node.binary = binary
        node.start_process()
        is_ready = partial(node.call_admin, "/ready")
        wait_until(is_ready, READY_TIMEOUT_S, f"upgrading {node.name}")
        writer.write_event("fault", node=node.name, action="upgrade", start_ms=start_ms)
        time.sleep(RESTART_INTERVAL_S)


def raise_version(binary: Path, chain_directory: Path, writer: EventWriter) -> None:
    topology = read_topology(chain_directory.parent)
    url = next(entry["api_url"] for entry in topology if entry["role"]["kind"] == "gateway")
    epoch = read_status(url)["epoch"] + 1
    command = [str(binary), "reconfigure", "--api", url]
    command += ["--protocol-version", str(LATEST_PROTOCOL_VERSION)]
    with (chain_directory.parent / "upgrade.log").open("ab") as log:
        subprocess.run(command, cwd=chain_directory, stdout=log, stderr=log, check=True)
    description = f"starting epoch {epoch}"
    wait_until(lambda: read_status(url).get("epoch") == epoch, CHANGE_TIMEOUT_S, description)
    writer.write_event("upgrade", epoch=epoch, protocol_version=LATEST_PROTOCOL_VERSION)
