#!/usr/bin/env bash
# debian.sh PROGRAM PACKAGE FOLDER puts a program at FOLDER/PROGRAM: the machine's own, or else
# Debian's, unpacked without root together with the libraries that the machine lacks.
set -euo pipefail
program=$1 package=$2
mkdir -p "$3" && cd "$3"
rm -f "$program"
if found=$(PATH="$PATH:/usr/sbin" command -v "$program"); then
    ln -s "$found" "$program"
    exit
fi
if ! command -v apt-get > /dev/null; then
    echo "Some tests need $program. Install it, and run make again." >&2
    exit 1
fi
mkdir -p lists/partial cache/archives/partial
apt=(apt-get -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o Debug::NoLocking=1
    -o APT::Sandbox::User="$(id -un)")
# It can wait for good on a connection that has stalled.
timeout 300 "${apt[@]}" update || "${apt[@]}" update
"${apt[@]}" install --download-only --reinstall --no-install-recommends --yes "$package"
for archive in cache/archives/*.deb; do
    dpkg-deb --extract "$archive" "unpacked"
    cp -a --remove-destination unpacked/. debian && rm -r unpacked
done
rm -r lists cache
# Debian's /usr/bin/chromium is a script with absolute paths, so the real one is looked for first.
for found in "$PWD"/debian/{usr/lib/"$program",usr/sbin,usr/bin,bin}/"$program"; do
    if [ -f "$found" ]; then break; fi
done
libraries=$(find "$PWD/debian" -name 'lib*.so*' -printf '%h\n' | sort -u | paste -sd:)
{
    echo '#!/usr/bin/env bash'
    if [ -n "$libraries" ]; then printf 'export LD_LIBRARY_PATH=%q\n' "$libraries"; fi
    if [ -d debian/usr/share/fonts ]; then
        echo "<fontconfig><dir>$PWD/debian/usr/share/fonts</dir></fontconfig>" > fonts.conf
        printf 'export FONTCONFIG_FILE=%q\n' "$PWD/fonts.conf"
    fi
    printf 'exec %q "$@"\n' "$found"
} > "$program"
chmod +x "$program"
