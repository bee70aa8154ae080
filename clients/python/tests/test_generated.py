"""The generated types match the API's definition. UPDATE_GENERATED=1 rewrites them."""

import os
import subprocess
import sys
import urllib.request
from pathlib import Path

from rubicon_pay import Client

ROOT = Path(__file__).parents[3]
GENERATED_DIRECTORY = ROOT / "clients/python/rubicon_pay/generated"


def test_generated_types_are_current(devnet: tuple[Client, Path], tmp_path: Path) -> None:
    with urllib.request.urlopen(f"{devnet[0].url}/openapi.json") as response:
        (tmp_path / "openapi.json").write_bytes(response.read())
    commands = [
        [
            "grpc_tools.protoc",
            f"--proto_path={ROOT / 'crates/rubicon-api/proto'}",
            "--python_out=.",
            "--pyi_out=.",
            "rubicon.proto",
        ],
        [
            "datamodel_code_generator",
            "--input=openapi.json",
            "--input-file-type=openapi",
            "--output=openapi.py",
            "--output-model-type=typing.TypedDict",
            "--target-python-version=3.11",
            "--no-use-closed-typed-dict",
            "--formatters=builtin",
            "--disable-timestamp",
        ],
    ]
    for command in commands:
        subprocess.run([sys.executable, "-m", *command], cwd=tmp_path, check=True)
    for name in "rubicon_pb2.py", "rubicon_pb2.pyi", "openapi.py":
        expected, path = (tmp_path / name).read_text(), GENERATED_DIRECTORY / name
        if os.environ.get("UPDATE_GENERATED"):
            path.write_text(expected)
        assert path.read_text() == expected, f"{name} is stale; run clients/generate.sh"
