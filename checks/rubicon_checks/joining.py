"""Creates the members that replace others. See docs/operations/reconfiguration.md."""

import json
import subprocess
from pathlib import Path
from typing import Any

LOOPBACK_ADDRESS = "127.0.0.1"


def create_members(
    binary: Path, directory: Path, name: str, first_address: str, roles: list[str]
) -> list[dict[str, Any]]:
    """Runs `rubicon join` for the host `name`, with one process per item of `roles`.

    Returns the processes, the verifier first. On loopback they have fault hooks.
    """
    address, port = first_address.rsplit(":", 1)
    command = [str(binary), "join", ".", "--name", name, "--address", address, "--first-port", port]
    command += ["--cores", "2", "--disk-budget-mib", "16"]
    command += [f"--{role}s={roles.count(role)}" for role in set(roles)]
    if address != LOOPBACK_ADDRESS:
        command += ["--admin-listen-ip", "0.0.0.0"]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)
    processes = list(json.loads((directory / "hosts" / f"{name}.json").read_text())["processes"])
    for process in processes if address == LOOPBACK_ADDRESS else []:
        config = directory / "nodes" / process["name"] / "config.toml"
        config.write_text(config.read_text().replace("fault_hooks = false", "fault_hooks = true"))
    return processes
