#!/usr/bin/env bash
# Lints and type-checks the checker, and runs its short version. See checks/README.md.
# Usage: checks/check.sh PATH_TO_RUBICON_BINARY
set -euo pipefail
binary=$(realpath "${1:?expected the path of the rubicon binary}")
cd "$(dirname "$0")"
environment=../target/python-checks
python3 -m venv "$environment"
"$environment/bin/pip" install --quiet --disable-pip-version-check --editable '.[lint]'
"$environment/bin/ruff" format --check .
"$environment/bin/ruff" check .
"$environment/bin/mypy"
run_directory=../target/short-check
rm -rf "$run_directory"
"$environment/bin/python" -m rubicon_checks short "$run_directory" --binary "$binary"
