#!/usr/bin/env bash
# Lints, type-checks and tests the Python client against a devnet.
# Usage: clients/python/check.sh PATH_TO_RUBICON_BINARY [PYTEST_ARGUMENT...]
set -euo pipefail
RUBICON=$(realpath "${1:?expected the path of the rubicon binary}")
export RUBICON
cd "$(dirname "$0")"
environment=../../target/python
python3 -m venv "$environment"
"$environment/bin/pip" install --quiet --disable-pip-version-check --editable '.[test]'
"$environment/bin/ruff" format --check .
"$environment/bin/ruff" check .
"$environment/bin/mypy"
"$environment/bin/pytest" --quiet -rs "${@:2}"
