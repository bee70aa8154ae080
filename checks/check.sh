#!/usr/bin/env bash
# Lints and type-checks the checker. docs/checking.md describes how to run it.
set -euo pipefail
cd "$(dirname "$0")"
environment=../target/python-checks
python3 -m venv "$environment"
"$environment/bin/pip" install --quiet --disable-pip-version-check --editable '.[lint]'
"$environment/bin/ruff" format --check .
"$environment/bin/ruff" check .
"$environment/bin/mypy"
