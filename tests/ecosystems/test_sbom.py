"""CycloneDX and SPDX documents. Syft wrote those in sboms/, from a small tree of packages."""

import json
from base64 import b64encode, urlsafe_b64encode
from pathlib import Path

import pytest
import yaml

from keelmirror.toolchains.scan.sbom import may_be_sbom
from keelmirror.toolchains.search import search
from tests.ecosystems.test_search import JS, found, write

DOCUMENTS = sorted(Path(__file__).with_name("sboms").iterdir())
LISTED = ["pkg:npm/%40acme/util@2.0.0-rc.1", JS, "pkg:pypi/bad-lib@1.0%2Bcpu"]


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda it: it.name)
@pytest.mark.parametrize("windows", [False, True])
def test_a_document_gives_its_packages_and_counts_the_others(tmp_path, document, windows):
    text = document.read_text()
    write(tmp_path, {"any-name": "\ufeff" + text.replace("\n", "\r\n") if windows else text})
    for given in (tmp_path, tmp_path / "any-name"):
        survey = search([given])
        assert (sorted(found(survey)), survey.unread) == (LISTED, [])
        assert "no packages of keel's ecosystems" in survey.skipped[0].cause


@pytest.mark.parametrize("name", ["cyclonedx.json", "cyclonedx.xml", "spdx.json"])
def test_a_document_that_is_cut_is_unread(tmp_path, name):
    text = (DOCUMENTS[0].parent / name).read_text()
    assert search([write(tmp_path, {name: text[:-40], "requirements.txt": ""})]).unread


def test_components_count_at_any_depth_and_a_garbled_one_hides_no_other(tmp_path):
    components = [{"purl": "pkg:npm/a b@1"}, {"components": [{"purl": f"{JS}?x=y#lib"}]}] * 200
    document = json.dumps({"components": components, "bomFormat": "CycloneDX"})
    survey = search([write(tmp_path, {"bom.json": document, "other.json": '{"purl": 1}'})])
    assert (found(survey), [it.path.name for it in survey.unread]) == ([JS], ["bom.json"])


def test_a_form_that_keel_does_not_read_is_named(tmp_path):
    document = '{"@context": "https://spdx.org/rdf/3.0.1/spdx-context.jsonld", "@graph": []}'
    assert "SPDX 3" in search([write(tmp_path, {"a.json": document})]).unread[0].cause


def test_spdx_may_be_yaml(tmp_path):
    text = yaml.dump(json.loads((DOCUMENTS[0].parent / "spdx.json").read_text()))
    assert sorted(found(search([write(tmp_path, {"a.yaml": text})]))) == LISTED


def spdx(**package):
    return {"SPDXID": "SPDXRef-DOCUMENT", "spdxVersion": "SPDX-2.3", "packages": [package]}


SPDX = spdx(externalRefs=[{"referenceType": "purl", "referenceLocator": JS}])
WRAPPED = {
    "export": json.dumps({"sbom": SPDX}),
    "attestation": json.dumps({"predicateType": "https://spdx.dev/Document", "predicate": SPDX}),
    "utf-16": json.dumps(SPDX).encode("utf-16"),
    "xml": "<Document><spdxVersion>SPDX-2.3</spdxVersion><packages><externalRefs><referenceType>"
    f"purl</referenceType><referenceLocator>{JS}</referenceLocator></externalRefs></packages>"
    "</Document>",
}


@pytest.mark.parametrize("form", WRAPPED)
def test_a_list_is_read_as_other_tools_save_it(tmp_path, form):
    survey = search([write(tmp_path, {"list": WRAPPED[form]})])
    assert (found(survey), survey.unread) == ([JS], [])


@pytest.mark.parametrize(
    "document", [spdx(name="bad"), {"artifacts": [{"purl": JS}], "descriptor": {}}]
)
def test_a_list_of_which_no_entry_is_judged_is_unread(tmp_path, document):
    survey = search([write(tmp_path, {"list": json.dumps(document), "requirements.txt": "a==1"})])
    assert [it.path.name for it in survey.unread] == ["list"]


@pytest.mark.parametrize(
    ("url", "name", "module"),
    [
        ("a.test/b/jwt@v5.2.1#v5", "", "a.test/b/jwt/v5@v5.2.1"),
        ("a.test/b/sdk@v1.4.0#c/d", "a.test/b/sdk/c/d", "a.test/b/sdk/c/d@v1.4.0"),
        ("a.test/big/toml@v1.3.2", "a.test/Big/toml", "a.test/Big/toml@v1.3.2"),
    ],
)
def test_a_go_module_is_found_as_syft_and_trivy_spell_it(tmp_path, url, name, module):
    component = {"name": name, "purl": f"pkg:golang/{url}"}
    document = json.dumps({"bomFormat": "CycloneDX", "components": [component]})
    assert found(search([write(tmp_path, {"list": document})])) == [f"pkg:golang/{module}"]


def envelope(predicate, encode=b64encode):
    """As cosign sorts its keys, so that the type comes late."""
    statement = {
        "_type": "https://in-toto.io/Statement/v1",
        "x": "?~" * 4000,
        "predicate": predicate,
    }
    payload = encode(json.dumps(statement).encode()).decode()
    return {"payload": payload, "payloadType": "application/vnd.in-toto+json", "signatures": []}


def bare(document, kind="application/vnd.cyclonedx+json"):
    """An envelope without in-toto's statement."""
    return {"payload": b64encode(json.dumps(document).encode()).decode(), "payloadType": kind}


def test_a_list_is_read_inside_a_signed_envelope(tmp_path):
    bom, other = {"bomFormat": "CycloneDX", "components": [{"purl": JS}]}, envelope({"built": 1})
    bundle = {"mediaType": "application/vnd.dev.sigstore.bundle.v0.3+json", "proof": "x" * 5000}
    for at, (documents, listed) in enumerate(
        (
            ([envelope(bom)], [JS]),
            ([envelope(bom, lambda it: urlsafe_b64encode(it).rstrip(b"="))], [JS]),
            ([bundle | {"dsseEnvelope": envelope(bom)}], [JS]),
            ([other, envelope(bom)], [JS]),
            ([other, other], []),
            ([bare(bom)], [JS]),
            ([bare(bom | {"x": "y" * 20_000})], [JS]),
            ([bare({"x": "y" * 20_000}, "application/json")], []),
            ([bundle], []),
        )
    ):
        files = {"any": "\n".join(map(json.dumps, documents)), "requirements.txt": ""}
        survey = search([write(tmp_path / str(at), files)])
        assert (found(survey), survey.unread) == (listed, [])


BOM = {"bomFormat": "CycloneDX", "components": [{"purl": JS}]}
TAGS = f"SPDXVersion: SPDX-2.3\nPackageName: bad\nExternalRef: PACKAGE-MANAGER purl {JS}\n"
BUNDLE = {"mediaType": "application/vnd.dev.sigstore.bundle.v0.3+json"}


def checked(folder, text):
    survey = search([write(folder, {"any": text, "requirements.txt": ""})])
    return found(survey), bool(survey.unread)


@pytest.mark.parametrize(
    "document",
    [
        [BOM],
        [envelope({}), envelope(BOM)],
        {"attestations": [{"bundle": BUNDLE | {"dsseEnvelope": envelope(BOM)}}]},
        envelope({"Data": json.dumps(BOM)}),
        envelope(TAGS),
    ],
    ids=["array", "envelopes", "bundles", "JSON as text", "tags as text"],
)
def test_a_list_is_read_in_an_array_and_as_a_predicates_text(tmp_path, document):
    assert checked(tmp_path, json.dumps(document)) == ([JS], False)


def test_sound_files_about_attestations_are_not_unread(tmp_path):
    note = '{"payloadType": "text/plain", "payload": "%s", "signatures": []}'
    other, listing = (json.dumps(envelope(it), indent=2) for it in ({"Data": "{x"}, BOM))
    for at, (text, expected) in enumerate(
        (
            (f"{json.dumps(BUNDLE)}\n" * 2, ([], False)),
            (f"{other}\n{other}\n", ([], False)),
            ('{"pushed": "application/vnd.in-toto+json"}\ndone\n', ([], False)),
            ('{"payloadType": "text"}\ndone\n', ([], False)),
            ('{ // of RTP\n"payloadType": 96}', ([], False)),
            ('[tool]\nkey = "purl"\n', ([], False)),
            (f"{other}\n{listing}\n", ([JS], False)),
            (f"{note % 'aGkh'}\n" * 100 + listing, ([JS], False)),
            (f"{note % ('aGkh' * 2000)}\n{listing}", ([JS], False)),
            (f"{other}\n{listing[:-9]}", ([], True)),
        )
    ):
        assert checked(tmp_path / str(at), text) == expected, at


@pytest.mark.parametrize("start", ["<bom ", '<?xml version="1.0"?>', "SPDXVersion: SPDX-2.3"])
def test_an_envelope_is_noticed_though_a_long_list_in_xml_or_tags_hides_its_type(start):
    payload = b64encode(start.encode() + b" " * 20_000)
    assert may_be_sbom(b'{"payload": "' + payload[:4000])
