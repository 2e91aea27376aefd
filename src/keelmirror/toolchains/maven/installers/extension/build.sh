#!/bin/sh -e
# Builds the jar, which is committed so that keel installs without Java. It holds its own source, by
# which a test knows that it is up to date. The argument is a conda environment with Maven 3.8.
tools=$(realpath "$1") && cd "$(dirname "$0")"
out=$(mktemp -d) && trap 'rm -r "$out"' EXIT
"$tools/bin/javac" --release 8 -Xlint:-options -proc:none -cp "$tools/opt/maven/lib/*" -d "$out" *.java
mkdir -p "$out/META-INF/sisu" && cp *.java "$out"
echo keelmirror.PrivateDownloads >"$out/META-INF/sisu/javax.inject.Named"
"$tools/bin/jar" --create --no-manifest --date 2000-01-01T00:00:00Z --file keel-maven.jar -C "$out" .
