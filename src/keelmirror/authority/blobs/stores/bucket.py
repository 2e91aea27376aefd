"""The S3 requests that keel makes. Objects are named by a digest, and nothing here checks them."""

import asyncio
from base64 import b64encode
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from datetime import datetime
from hashlib import md5
from typing import Any, TypeVar

import msgspec

from keelmirror.authority.blobs.stores import answers
from keelmirror.authority.blobs.stores.answers import Answer, Page, StoreError
from keelmirror.config import StoreConfig
from keelmirror.errors import KeelError
from keelmirror.node.lanes import each
from keelmirror.wire.calls import describe

PATIENCE = 4  # seconds for a read, which another store could answer
SLOW_PATIENCE = 10  # for anything else, besides the time that its bytes need
SLOWEST_BYTES = 256 << 10  # a second
PART_BYTES = 8 << 20
PARTS_AT_ONCE = 4  # of all uploads together
CHUNK_BYTES = 256 << 10
PAGE = 200  # keys; parsing more at once would hold up beats

Read = Callable[[int, int], bytes]  # as `os.pread`, without the descriptor
A = TypeVar("A", bound=Answer)


def _body(content: bytes) -> dict[str, Any]:
    checksum = md5(content, usedforsecurity=False).digest()
    return {"Body": content, "ContentMD5": b64encode(checksum).decode()}


class Bucket:
    """Use as a context manager."""

    def __init__(self, config: StoreConfig, cluster: str) -> None:
        self._config = config
        self._prefix = f"{cluster}/"  # or one cluster's revocation would erase another's file
        self._parts = asyncio.Semaphore(PARTS_AT_ONCE)
        self._stack = AsyncExitStack()

    async def __aenter__(self) -> None:
        try:
            from aiobotocore.config import AioConfig
            from aiobotocore.session import get_session
            from botocore.exceptions import BotoCoreError
        except ImportError:
            raise KeelError("object stores need the extra: install keelmirror[s3]") from None
        config = self._config
        options = AioConfig(
            defaults_mode="legacy",  # `auto` would ask a cloud's metadata service
            proxies={},
            retries={"total_max_attempts": 2, "mode": "standard"},
            max_pool_connections=0,  # no limit: slow readers would leave none for other requests
            parameter_validation=False,
            # Content-MD5 is what every store knows, and it can be computed off the event loop.
            request_checksum_calculation="when_required",
            response_checksum_validation="when_required",
            s3={"addressing_style": config.addressing, "payload_signing_enabled": False},
        )
        client = get_session().create_client(
            "s3",
            region_name=config.signing_region,
            endpoint_url=config.url,
            aws_access_key_id=config.access_key,
            aws_secret_access_key=config.secret_key,
            verify=config.ca_file or None,
            config=options,
        )
        try:
            self._client = await self._stack.enter_async_context(client)
        except (BotoCoreError, OSError, ValueError) as error:
            raise KeelError(f"cannot use the store {config.name}: {error}") from None
        self._client.meta.events.register_first("before-parse.s3", answers.check_unparsed)

    async def __aexit__(self, *_: object) -> None:
        await self._stack.aclose()

    @asynccontextmanager
    async def _within(self, seconds: float) -> AsyncIterator[None]:
        """A store's own words are not passed on: they can quote the access key."""
        from aiohttp import ClientError as HttpFailure
        from botocore.exceptions import BotoCoreError, ClientError

        try:
            async with asyncio.timeout(seconds):
                yield
        except StoreError:
            raise
        except ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            code = str(error.response.get("Error", {}).get("Code", ""))[:40]
            text = f"it answers {status} {code * code.isalpha()}".strip()
            raise StoreError(text, status, code) from None
        except (BotoCoreError, HttpFailure, OSError) as error:
            cause = error.__context__ if isinstance(error, BotoCoreError) else None
            raise StoreError(describe(cause or error).split("\n")[0][:200]) from None
        except Exception:  # the parsers raise whatever odd input leads to
            raise StoreError("its answer is not S3's") from None

    async def _call(
        self, action: str, kind: type[A], seconds: float = SLOW_PATIENCE, **fields: Any
    ) -> A:
        async with self._within(seconds):
            found = await getattr(self._client, action)(Bucket=self._config.bucket, **fields)
            return msgspec.convert(found, kind)

    async def _unless(
        self, status: int, action: str, kind: type[A], *seconds: float, **fields: Any
    ) -> A | None:
        """None in place of that status."""
        try:
            return await self._call(action, kind, *seconds, **fields)
        except StoreError as error:
            if error.status != status:
                raise
        return None

    async def _remove(self, action: str, **fields: Any) -> None:
        """It may have gone already, but a proxy's 404 does not show that."""
        try:
            await self._call(action, Answer, **fields)
        except StoreError as error:
            if error.code not in ("NoSuchKey", "NoSuchVersion", "NoSuchUpload"):
                raise

    def _key(self, digest: bytes) -> str:
        return self._prefix + digest.hex()

    def _digest(self, key: str) -> bytes:
        """Empty for a key that is not keel's."""
        with suppress(ValueError):
            if len(digest := bytes.fromhex(key[-64:])) == 32 and self._key(digest) == key:
                return digest
        return b""

    # Reading

    async def probe(self) -> None:
        await self._call("list_objects_v2", Page, PATIENCE, Prefix=self._prefix, MaxKeys=1)

    async def size(self, digest: bytes) -> int | None:
        found = await self._unless(
            404, "head_object", answers.Head, PATIENCE, Key=self._key(digest)
        )
        return found.content_length if found else None

    def get(self, digest: bytes, start: int = 0) -> AsyncGenerator[bytes]:
        """Raises KeyError if there is no such object."""
        return self._get(self._key(digest), start)

    async def _get(self, key: str, start: int = 0) -> AsyncGenerator[bytes]:
        part = {"Range": f"bytes={start}-"} if start else {}
        found = await self._unless(404, "get_object", answers.Download, PATIENCE, Key=key, **part)
        if not found:
            raise KeyError(key)
        async with (body := found.body):
            while True:
                async with self._within(PATIENCE):
                    chunk = await body.read(CHUNK_BYTES)
                if not chunk:
                    return
                yield chunk

    async def has_versions(self) -> bool:
        """Suspended versioning keeps the old ones. Some stores do not know of versions at all."""
        found = await self._unless(501, "get_bucket_versioning", answers.Versioning)
        return bool(found and found.status)

    async def _pages(self, action: str, prefix: str, **fields: Any) -> AsyncGenerator[Page]:
        fields["MaxUploads" if "uploads" in action else "MaxKeys"] = PAGE
        asked = {str(fields)}
        while True:
            yield (page := await self._call(action, Page, Prefix=prefix, **fields))
            if not page.is_truncated:
                return
            fields |= page.markers()
            if str(fields) in asked:
                raise StoreError("its listing is cut short, and leads to no next page", 200)
            asked.add(str(fields))

    async def listing(self, after: bytes = b"") -> AsyncGenerator[dict[bytes, int | None]]:
        """Sizes by digest, in pages of rising digests. None where only old versions are left."""
        action, marker = "list_objects_v2", "StartAfter"
        if await self.has_versions():
            action, marker = "list_object_versions", "KeyMarker"
        start = {marker: self._key(after)} if after else {}
        async for page in self._pages(action, self._prefix, **start):
            sizes: dict[str, int | None] = {it.key: None for it in page.versions}
            sizes |= {it.key: it.size for it in page.contents}
            sizes |= {it.key: it.size for it in page.versions if it.is_latest}
            # Some stores call both a delete marker and the version under it the latest.
            sizes |= {
                it.key: None for it in page.delete_markers if it.is_latest and it.key in sizes
            }
            yield {digest: size for key, size in sizes.items() if (digest := self._digest(key))}

    # A replica's probe object, by which it tells buckets apart

    async def put_probe(self, replica: str, value: bytes) -> None:
        await self._call("put_object", Answer, Key=self._probe_key(replica), **_body(value))

    async def get_probe(self, replica: str) -> bytes:
        value = b""
        with suppress(KeyError):
            async with aclosing(self._get(self._probe_key(replica))) as chunks:
                async for chunk in chunks:
                    if len(value := value + chunk) > CHUNK_BYTES:
                        break
        return value

    def _probe_key(self, replica: str) -> str:
        return f"{self._prefix}probe-{replica}"

    # Writing

    async def put(self, digest: bytes, size: int, read: Read, sent: Callable[[], None]) -> None:
        async def send(action: str, kind: type[A], start: int, **fields: Any) -> A:
            seconds = SLOW_PATIENCE + min(size, PART_BYTES) / SLOWEST_BYTES
            async with self._parts if size > PART_BYTES // 8 else AsyncExitStack():
                fields |= await asyncio.to_thread(lambda: _body(read(PART_BYTES, start)))
                answer = await self._call(action, kind, seconds, Key=key, **fields)
            sent()
            return answer

        async def send_part(start: int) -> None:
            number = start // PART_BYTES + 1
            part = await send(
                "upload_part", answers.Part, start, UploadId=upload, PartNumber=number
            )
            tags[number] = part.e_tag

        key, tags = self._key(digest), dict[int, str]()
        if size <= PART_BYTES:
            await send("put_object", Answer, 0)
            return
        upload = (await self._call("create_multipart_upload", answers.Upload, Key=key)).upload_id
        try:
            await each(range(0, size, PART_BYTES), send_part, PARTS_AT_ONCE)
            parts = {"Parts": [{"PartNumber": n, "ETag": tags[n]} for n in sorted(tags)]}
            seconds = SLOW_PATIENCE + size / PART_BYTES
            await self._call(
                "complete_multipart_upload",
                Answer,
                seconds,
                Key=key,
                UploadId=upload,
                MultipartUpload=parts,
            )
        except StoreError:
            with suppress(StoreError):
                await self._call(
                    "abort_multipart_upload", Answer, PATIENCE, Key=key, UploadId=upload
                )
            raise

    async def erase(self, digest: bytes, has_versions: bool) -> None:
        """With versions, a plain delete would only hide the bytes."""
        key = self._key(digest)
        if not has_versions:
            await self._remove("delete_object", Key=key)
            return
        for page in [page async for page in self._pages("list_object_versions", key)]:
            for it in (*page.versions, *page.delete_markers):
                if it.key == key:
                    await self._remove("delete_object", Key=key, VersionId=it.version_id)

    async def abort_uploads(
        self, unwanted: Callable[[bytes, datetime | None], bool], only: bytes = b""
    ) -> None:
        """The parts of an unfinished upload are in no listing of objects.

        MinIO lists uploads by a whole key, and some of its releases by no prefix, but by no other.
        """
        try:
            async for page in self._pages(
                "list_multipart_uploads", self._key(only) if only else ""
            ):
                for it in page.uploads:
                    if (digest := self._digest(it.key)) and unwanted(digest, it.initiated):
                        await self._remove(
                            "abort_multipart_upload", Key=it.key, UploadId=it.upload_id
                        )
        except StoreError as error:
            if error.status != 501:  # a store that has no such listing
                raise
