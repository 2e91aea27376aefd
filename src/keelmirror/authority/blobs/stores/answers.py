"""S3's answers, as far as keel reads them. A proxy's page, whatever its status, is none of them."""

from datetime import datetime
from typing import Any

import msgspec


class StoreError(ConnectionError):
    """A request has failed. `status` is 0 if the store gave no answer, and `code` is S3's."""

    def __init__(self, text: str, status: int = 0, code: str = "") -> None:
        super().__init__(text)
        self.status, self.code = status, code


class Answer(msgspec.Struct, rename="pascal"):
    """One of which nothing is read."""


class Head(Answer):
    content_length: int


class Download(Answer):
    body: Any


class Versioning(Answer):
    status: str = ""


class Upload(Answer):
    upload_id: str


class Part(Answer):
    e_tag: str


class ListedObject(Answer):
    key: str
    size: int


class ListedVersion(Answer):
    key: str
    version_id: str
    size: int | None = None  # a delete marker has none
    is_latest: bool = True


class ListedUpload(Upload):
    key: str
    initiated: datetime | None = None


class Page(Answer):
    """Of objects, versions or uploads."""

    is_truncated: bool
    contents: list[ListedObject] = []
    versions: list[ListedVersion] = []
    delete_markers: list[ListedVersion] = []
    uploads: list[ListedUpload] = []
    next_continuation_token: str = ""
    next_key_marker: str = ""
    next_version_id_marker: str = ""
    next_upload_id_marker: str = ""

    def markers(self) -> dict[str, str]:
        """The fields that ask for the next page."""
        found = {
            "ContinuationToken": self.next_continuation_token,
            "KeyMarker": self.next_key_marker,
            "VersionIdMarker": self.next_version_id_marker,
            "UploadIdMarker": self.next_upload_id_marker,
        }
        return {name: value for name, value in found.items() if value}


def check_unparsed(operation_model: Any, response_dict: dict[str, Any], **_: object) -> None:
    """For botocore's event `before-parse`: refuse what its parsed answer would not show."""
    status, action = response_dict["status_code"], operation_model.name
    if 300 <= status < 400:  # botocore would ask for the bucket's region, and again without end
        raise StoreError(f"it answers {status}, a redirect", status)
    if status < 300 and (
        (action in ("DeleteObject", "AbortMultipartUpload") and status != 204)
        or (
            action == "GetBucketVersioning"
            and b"VersioningConfiguration" not in response_dict["body"]
        )
    ):
        raise StoreError("its answer is not S3's", status)
