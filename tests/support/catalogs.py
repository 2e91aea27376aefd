"""Small catalogs on disk, and proofs from them."""

from hashlib import sha256

import msgspec

from keelmirror.catalog import store
from keelmirror.verify.leaves import Entry, file_key
from keelmirror.verify.proofs import Proof
from keelmirror.verify.records import encode_delta
from keelmirror.wire.messages import decode, encode


def entry(project, version, filename=None, **fields):
    filename = filename or f"{project}-{version}.tgz"
    digest = fields.pop("digest", sha256(filename.encode()).digest())
    made = Entry("npm", project, version, filename, digest, 10, **fields)
    return {file_key("npm", project, version, filename): made}


def new_catalog(folder, *versions):
    store.reset(folder)
    catalog = store.Catalog(folder)
    for leaves in versions:
        write(catalog, leaves)
    return catalog


def write(catalog, leaves):
    draft = catalog.begin()
    draft.apply(encode_delta(leaves))
    draft.commit()
    return catalog.view()


def prove(view, prefixes):
    branches = [msgspec.Raw(encode(view.branch(prefix))) for prefix in prefixes]
    return decode(view.proof(prefixes, branches), Proof)
