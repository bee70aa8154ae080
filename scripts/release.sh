#!/usr/bin/env bash
# Builds target/dist/rubicon-VERSION-TARGET.tar.gz and its SHA-256 checksum.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release --locked -p rubicon
target_directory=${CARGO_TARGET_DIR:-target}
binary=$target_directory/release/rubicon
name=rubicon-$("$binary" --version | cut -d' ' -f2)-$(rustc -vV | sed -n 's/^host: //p')
output_directory=$target_directory/dist

rm -rf "${output_directory:?}/$name"
mkdir -p "$output_directory/$name"/clients/{python,typescript}
cp -R "$binary" README.md CHANGELOG.md LICENSE-APACHE LICENSE-MIT docs journal ops workloads "$output_directory/$name"
cp -R clients/python/{pyproject.toml,rubicon_pay} "$output_directory/$name/clients/python"
cp -R clients/typescript/{package.json,package-lock.json,tsconfig.json,src} "$output_directory/$name/clients/typescript"
cp -R crates/rubicon-api/proto "$output_directory/$name"
cd "$output_directory"
tar -czf "$name.tar.gz" "$name"
rm -r "$name"
if command -v sha256sum >/dev/null; then
    sha256sum "$name.tar.gz"
else
    shasum -a 256 "$name.tar.gz"
fi >"$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
