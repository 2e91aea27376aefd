# Deciding for each request

The agent decided once for a connection whether its host was all open or all closed. Open, it copied bytes, so a second request on the
connection went to the first host with its token. Closed, a forge's API and uploads were refused, and the exceptions made for uploads let revoked downloads in.

## Hosts that are no source

A tunnel stays unread. For plain HTTP there were two ways:

- **Send each request through aiohttp's server and client.** Connections could be kept, but upgrades, the interim answer to `Expect` and
  compressed bodies would change on the way, and it cannot reach into an isolated command's namespace. Not built.
- **Pass on the bytes of exactly one request (chosen).** The agent reads its framing, and marks the answer as the last. A reset or a closed port
  becomes a reset. Any status would pass for the server's own.

## Hosts that are a source

These are decrypted, so they do go through aiohttp. An installer's reads are answered from the catalog or refused, as before. For other programs the
routes for files apply everywhere, and those for listings only below a registry's path. What is left is passed on, and so are uploads.

- An archive is known by its suffix or its first bytes, and spooled until its digest is judged. Holding back only its last chunk would not do:
  `curl | tar x` unpacks the rest. An upstream's own host passes on no archive by a package's suffix, since intake may have kept it out for its age.
- A caller that is not under keel gets nothing passed on, or the agent would be an open proxy.

**An upload can destroy what the catalog has left out.** Maven reads `maven-metadata.xml`, adds its version and uploads the result. Made from the catalog's
page, that would delete every stopped or unknown version from the repository. So once a process has uploaded below a folder, its reads of that folder's metadata are passed
on, and metadata is taken only from such a process. A snapshot's is read before any upload, so it is passed on unless the catalog has the
original. For npm, a read with `write=true` is passed on, and edits by revision stay refused.

## What an independent test changed

- Ignoring `-i` and `-f` for all but known installers [opened an unknown one's index](bugs/run-short-option-opens-index.md). Only curl is excepted now.
- A variable such as SCHEMA_REGISTRY_URL names a source, so JSON below it was taken for npm's. A list of the variables that are no registries would never be whole.
  So where only an option, or a variable that is no installer's, names the address, and the caller is no installer, the agent asks the host first. The catalog answers if the host lists
  files, or the name is published here. That costs a second request.
- [Three forms of an answer](bugs/run-source-host-passes-revoked-bytes.md) got past the hashing.

## A download that only looks like a package

An archive's address among a program's arguments makes its host a source, since an unknown installer may be given one. The catalog then answered for
`tool/1.0/tool-1.0.jar` with a 404, and for `nginx-1.2.4.tar.gz` asked the Python upstream. Leaving such hosts unread would let a revoked wheel through.
So where nothing else names the host and the caller is no installer, the catalog only refuses: by the name, and then by the digest of what the host sends.
Below an address that only an option or a variable names, it answers for the files that it has, and the others are passed on.

## Callers that show no environment

A title overwrites what `/proc` shows of it, and apt fetches as another user. Such a caller now has the environment that the launcher above it gave out.
A shell from `keel setup` has no launcher, and does not show what it has exported. There a caller of the agent's own user with an empty environment gets the latest baseline.
Another user's variables never count, since anybody could set them. An agent that is not root cannot see another user's sockets, so what `sudo -E` starts is still refused there.

## Not done

- SOCKS 4 is not spoken: the connection is reset, and a failing command is told why. SOCKS 5 is, in about fifty lines, which spared every client two more dependencies. The proxy resolves names even for `socks5://`, since a name behind `ssh -D` often resolves only there.
- The `api` of a Cargo registry's `config.json` is still the agent's guess.
