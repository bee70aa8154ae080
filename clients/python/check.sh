#!/usr/bin/env bash
# Lints and type-checks the Python SDK, builds its wheel, and tests it against devnets.
# Usage: clients/python/check.sh PATH_TO_RUBICON_BINARY [PYTEST_ARGUMENT...]
set -euo pipefail
RUBICON=$(realpath "${1:?expected the path of the rubicon binary}")
cd "$(dirname "$0")"
environment=$PWD/../../target/python
package_environment=$environment-package
PACKAGE_PYTHON=$package_environment/bin/python
export RUBICON PACKAGE_PYTHON PIP_QUIET=1 PIP_DISABLE_PIP_VERSION_CHECK=1

python3 -m venv "$environment"
"$environment/bin/pip" install --editable '.[test]'
"$environment/bin/ruff" format --check .
"$environment/bin/ruff" check .
"$environment/bin/mypy"
# These scripts use the SDK.
"$environment/bin/ruff" check --config pyproject.toml ../../scripts/create_*_fixture.py
"$environment/bin/mypy" ../../scripts/create_*_fixture.py

python3 -m venv --clear --without-pip "$package_environment"
"$environment/bin/pip" wheel --no-deps --wheel-dir "$package_environment" .
"$environment/bin/pip" --python "$PACKAGE_PYTHON" install --no-compile "$package_environment"/*.whl

# Each file has its own devnet.
worker_count=$(($(nproc) >= 8 ? 4 : 2))
"$environment/bin/pytest" --quiet -rs --numprocesses "$worker_count" --dist loadfile "${@:2}"
