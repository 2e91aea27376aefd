#!/usr/bin/env bash
# maven-repo.sh FOLDER PACKAGE... puts at FOLDER/repository the Maven repository that some of
# Debian's packages make up, with all that they depend on. It needs no root.
set -euo pipefail
rm -rf "$1"
mkdir -p "$1"
cd "$1"
shift
if ! command -v apt-get > /dev/null; then
    echo "Some tests need Debian's Java packages, and so apt-get." >&2
    exit 1
fi
mkdir -p apt/lists/partial apt/cache/archives/partial
: > apt/status # as on a machine that has nothing
apt=(apt-get -qq -o "Dir::State::Lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt/cache"
    -o "Dir::State::status=$PWD/apt/status" -o Debug::NoLocking=1 -o APT::Sandbox::User="$(id -un)")
# It can wait for good on a connection that has stalled.
timeout 300 "${apt[@]}" update || "${apt[@]}" update
"${apt[@]}" install --download-only --no-install-recommends --yes "$@"
for archive in apt/cache/archives/*_all.deb; do
    dpkg-deb --extract "$archive" apt/unpacked
done
find apt/unpacked/usr/share/maven-repo -xtype l -delete
cp -rL apt/unpacked/usr/share/maven-repo repository
rm -r apt
