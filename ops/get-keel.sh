#!/bin/sh
# Usage: get-keel.sh SHA256 FOLDER
# Unpacks the published client with that digest to FOLDER/keel, from any mirror in KEEL_CONFIG.
# It reads as keel does: with that file's token, or else with the job's identity.
set -eu
fail() { echo "get-keel: $*" >&2; exit 1; }
[ $# = 2 ] || fail "usage: get-keel.sh SHA256 FOLDER"
[ -r "${KEEL_CONFIG:-}" ] || fail "KEEL_CONFIG must name public.toml, or another configuration"
digest=$(echo "${1#sha256:}" | tr A-F a-f)
echo "$digest" | grep -Eqx '[0-9a-f]{64}' || fail "$1 is no SHA-256 digest"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
setting() { sed -n "s/^$1 = \"\([^\"]*\)\".*/\1/p" "$KEEL_CONFIG"; }
hash_of() { sha256sum | cut -c1-64; }
quoted() { grep -o '"[^"]*"' | tr -d '"'; }
text='"[^"]*"'
audiences=$(tr -d '\r\n' <"$KEEL_CONFIG" | sed -En "s/.*audiences = \[(([[:space:],]*$text)*).*/\1/p" | quoted)

# Mirrors are shown no identity that could sign in to publish. Every "aud" at any depth counts.
require_reading() {
    body=$(printf %s "$1" | cut -d. -f2 | tr _- /+)
    while [ $((${#body} % 4)) != 0 ]; do body=$body=; done
    named=$(printf %s "$body" | base64 -d | tr '\t\r\n' '   ' | sed 's,\\/,/,g' |
        grep -Eo "\"aud\" *: *($text|\[([ ,]*$text)* *\])" | cut -d: -f2- | quoted | sed 's/^$/""/')
    [ -n "$named" ] || fail "the identity token is no JWT with an audience"
    if other=$(printf '%s\n' "$named" | grep -Fxv -e "$audiences"); then
        fail "the identity token has the audience $other, which the configuration does not name, so no mirror is shown it"
    fi
}

own=$(setting token)
if [ -n "$own" ]; then # mirrors get only the form of it that cannot write
    token=keelr_$(printf %s "read:keela_$(printf %s "audit:$own" | hash_of)" | hash_of)
elif [ -n "${KEEL_IDENTITY_FILE:-}" ]; then
    token=$(tr -cd 'A-Za-z0-9._-' <"$KEEL_IDENTITY_FILE")
elif [ -z "${KEEL_IDENTITY_TOKEN:-}" ] && [ -n "${ACTIONS_ID_TOKEN_REQUEST_URL:-}" ]; then
    audience=$(printf '%s\n' "$audiences" | head -n 1)
    token=$(echo "Authorization: Bearer $ACTIONS_ID_TOKEN_REQUEST_TOKEN" |
        curl -fsSG -H @- --data-urlencode "audience=$audience" "$ACTIONS_ID_TOKEN_REQUEST_URL" |
        sed -n 's/.*"value": *"\([^"]*\)".*/\1/p')
else
    token=$(printf %s "${KEEL_IDENTITY_TOKEN:-}" | tr -cd 'A-Za-z0-9._-')
fi
[ -n "$token" ] || fail "the configuration has no token, and this job has no identity"
[ -n "$own" ] || require_reading "$token"

folder=$2
printf %b "$(setting ca)" >"$work/ca"
if [ -s "$work/ca" ]; then set -- --cacert "$work/ca"; else set --; fi
mirrors=$(grep -o 'url = "[^"]*' "$KEEL_CONFIG" | cut -d'"' -f2 | shuf)
for mirror in $(echo "${KEEL_MIRRORS:-$mirrors}" | tr , ' '); do
    if ! status=$(echo "Authorization: Bearer $token" |
        curl -fsSg -H @- "$@" --connect-timeout 5 --speed-time 20 --speed-limit 10000 -w '%{http_code}' \
            --max-filesize 100M -o "$work/keel" "${mirror%/}/blobs/sha256/$digest"); then
        [ "$status" != 410 ] || break # another mirror may not have heard yet
        continue
    fi
    if [ "$(hash_of <"$work/keel")" = "$digest" ]; then
        mkdir -p "$folder"
        tar -xzof "$work/keel" -C "$folder"
        exit
    fi
    echo "get-keel: $mirror sent other bytes" >&2
done
fail "no mirror gave it. A 401 is a wrong token or identity, a 404 or 410 an unpublished or revoked client, and a 503 a mirror that is busy or cut off"
