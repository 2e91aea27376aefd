# The catalog keeps an advisory whole

A malware record with no last version is how feeds name a stranger's namesake of a private project. To spare the team's own package, intake used to delete that range
for a project of a named upstream that did not serve `six`. Independent testers lost malware through that in three ways: behind a proxy that lets only approved packages pass,
after the project had moved to the default upstream, and by the digests that the deletion freed.

## The rule

The hold keeps every range. A mark on it says that it is about a public namesake. The verdict then passes over its open ranges for a file of a named upstream's project,
unless that file has bytes which intake has seen in the public project. The authority takes the mark off when the project's source changes. Intake sets it only if the upstream is no proxy
and the two projects have no file in common. What cannot be compared is held.

## Options

| Option | Verdict |
|---|---|
| Tell the adviser of each change of source | It mends one of the three, and only while the feed's records are in that node's memory. Not built. |
| An exemption on each file, as a person's overruling has | Each new release of the team's would be held until intake had compared it, so an outage of the public registry would stop it. Maven's files are not listed before they are asked for. Not built. |
| A new field on the hold | A new format of the catalog, which every client must be upgraded for. Not built. |
| The upstream's name in `Hold.via` | The first plan. The merge after a restore and `keel review` both take a hold with `via` for one that was passed on to bytes. |
| `Hold.claimed`, which already means "about a public namesake" | Chosen. An earlier reader ignores it here, and so holds more and never less. |

The public namesake of a name that is published here, reserved or from a named upstream is now hashed as well. The advisory has made the name public, so asking for it gives nothing away.

## No source delays another

Each upstream and feed has its own 32 turns for pages and for files. A reading of an index ends after 8 s with what has arrived. Bounding the reading was not enough by itself: the requests
of 8,000 re-dated records stayed in one queue, ahead of any later record. So only 16 of a backlog wait for a turn at once, and the first 50 new requests of each reading pass the rest.

## The price

A team's package is held while either upstream fails just as a record about its namesake arrives. If intake restarts meanwhile, the hold stays until a person overrules it.
A team's project of which a stranger has uploaded a file is held whole. Times were not measured.

## What an independent tester broke

The first version took a deleted public project for proof that the named upstream's was its own, let one comparison cover files that came later, and held that any advisory makes a name public.
Now the catalog remembers a shared file once intake has seen one, each new file of a spared project is compared before it is admitted, and only a feed without a login makes a name public.
A copy that was never compared before the public registry deleted its original still passes for the team's own.
