#!/usr/bin/env bash
# Makes build/python, with what the tests need. Debian's PyMongo is too old for them, so it comes
# from conda-forge where micromamba is installed, and otherwise from PyPI.
set -euo pipefail
cd "$(dirname "$0")/.."

prefix=$PWD/build/python
packages=("pymongo>=4.18,<5" pytest pytest-xdist pytest-timeout "ruff>=0.16,<0.17" "mypy>=2.3,<3")
# With a later OpenSSL, Python blames one connection's error on another (journal/bugs/kb690-*).
python=("python=3.11" "openssl<3.4")
wanted="${python[*]} ${packages[*]}"
[[ $(cat "$prefix/installed" 2>/dev/null) == "$wanted" ]] && exit 0

rm -rf "$prefix"
if command -v micromamba >/dev/null; then
  micromamba create -y -p "$prefix" -c conda-forge "${python[@]}" "${packages[@]}"
else
  tools/install-packages.sh python
  /usr/bin/python3 -m venv "$prefix"
  "$prefix/bin/pip" install -q "${packages[@]}"
fi
echo "$wanted" >"$prefix/installed"
