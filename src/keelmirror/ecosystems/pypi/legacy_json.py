"""As much of PyPI's own JSON API as Poetry reads."""

from collections.abc import Callable
from email.parser import BytesHeaderParser
from typing import Any

from keelmirror.ecosystems.listing import Listing, iso_time
from keelmirror.verify.leaves import Entry


def release_page(
    release: Listing, metadata: bytes | None, url_of: Callable[[Entry], str]
) -> dict[str, Any]:
    """`metadata` is that of one of its wheels. Without any, Poetry looks into the sdist."""
    headers = BytesHeaderParser().parsebytes(metadata or b"")
    entry, manifest, notice = release.offers[0]
    yanked = {"yanked": notice is not None, "yanked_reason": notice or None}
    summary = next((it for key, it in headers.raw_items() if key.lower() == "summary"), "")
    info = {
        "name": str(headers.get("Name", entry.project)),
        "version": entry.version,
        "summary": summary.encode(errors="surrogateescape").decode(errors="replace"),
        "requires_dist": list(map(str, headers.get_all("Requires-Dist", []))) if metadata else None,
        "requires_python": manifest.requires_python,
    }
    files = [
        {
            "filename": entry.filename,
            "packagetype": "bdist_wheel" if entry.filename.endswith(".whl") else "sdist",
            "url": url_of(entry),
            "digests": {"sha256": entry.digest.hex()},
            "size": entry.size or None,
            "upload_time_iso_8601": iso_time(entry.published),
        }
        for entry, _, _ in release.offers
    ]
    return {"info": info | yanked, "urls": [file | yanked for file in files]}
