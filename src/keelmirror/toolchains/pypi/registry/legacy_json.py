"""PyPI's own JSON page of a release: upstream's, or as much of one as Poetry reads."""

from email.parser import BytesHeaderParser
from typing import Any

from keelmirror.ecosystems.listing import Listing
from keelmirror.ecosystems.pypi.simple import described


def passed_on(page: dict[str, Any], release: Listing, base_url: str) -> dict[str, Any]:
    """Upstream's page, with only the files on offer."""
    stated = {file.get("filename"): file for file in page.get("urls", ())}
    files = []
    for offer, own in zip(release.offers, _files(release, base_url), strict=True):
        theirs = stated.get(own["filename"]) if offer.record else None
        files.append(theirs | {"url": own["url"]} if theirs else own)
    return {key: value for key, value in page.items() if key != "releases"} | {"urls": files}


def release_page(
    release: Listing, metadata: bytes | None, base_url: str, trouble: str = ""
) -> dict[str, Any]:
    """`metadata` is that of one of its wheels. Without any, Poetry looks into the sdist.

    `trouble` says why upstream's vulnerabilities are not known.
    """
    headers, files = BytesHeaderParser().parsebytes(metadata or b""), _files(release, base_url)
    entry, yanked = release.offers[0].entry, all(file["yanked"] for file in files)
    summary = next((it for key, it in headers.raw_items() if key.lower() == "summary"), "")
    info = {
        "name": str(headers.get("Name", entry.project)),
        "version": entry.version,
        "summary": summary.encode(errors="surrogateescape").decode(errors="replace"),
        "requires_dist": list(map(str, headers.get_all("Requires-Dist", []))) if metadata else None,
        "requires_python": files[0]["requires_python"],
        "yanked": yanked,
        "yanked_reason": files[0]["yanked_reason"] if yanked else None,
    }
    # An error here would stop Poetry's installs, and an empty list would pass an audit.
    unknown = {
        "id": "KEEL-UNCHECKED",
        "details": f"its vulnerabilities are not known: {trouble}",
        "aliases": [],
        "fixed_in": [],
    }
    return {"info": info, "urls": files, "vulnerabilities": [unknown] if trouble else []}


def _files(release: Listing, base_url: str) -> list[dict[str, Any]]:
    return [
        {
            "filename": file["filename"],
            "packagetype": _package_type(file["filename"]),
            "url": file["url"],
            "digests": file["hashes"],
            "size": file.get("size"),
            "requires_python": file.get("requires-python"),
            "upload_time_iso_8601": file.get("upload-time"),
            "yanked": bool(yanked := file.get("yanked")),
            "yanked_reason": yanked if isinstance(yanked, str) else None,
        }
        for file in (described(offer, base_url) for offer in release.offers)
    ]


def _package_type(filename: str) -> str:
    return {"whl": "bdist_wheel", "egg": "bdist_egg"}.get(filename.rpartition(".")[2], "sdist")
