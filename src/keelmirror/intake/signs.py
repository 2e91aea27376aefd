"""What an upstream has ever shown of itself, by which its later answers are judged."""

import asyncio
from contextlib import suppress
from hashlib import sha256
from typing import Literal

from yarl import URL

from keelmirror.errors import KeelError
from keelmirror.intake.saving import Saver
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.verify.seals import FEED_SETTINGS
from keelmirror.wire.writes import FeedRead

Sign = Literal["witness", "first page", "closes pages"]

RETRY_SECONDS = 2


def setting_name(url: str, sign: str = "") -> str:
    """Any client can read a setting, and a URL's query may be a secret."""
    return sha256(f"{URL(url).with_user(None)} {sign}".strip().encode()).hexdigest()


class Signs:
    """They are kept in the catalog, so that they outlast this process and its disk."""

    def __init__(self, signed_catalog: SignedCatalog, saver: Saver, url: str) -> None:
        self._view, self._saver, self._url = signed_catalog.view, saver, url
        self._noted, self._lasting, self._new = set[Sign](), set[Sign](), asyncio.Event()

    def note(self, sign: Sign, lasting: bool = True) -> None:
        self._noted.add(sign)
        if lasting and sign not in self._lasting:
            self._lasting.add(sign)
            self._new.set()

    def has(self, sign: Sign) -> bool:
        return sign in self._noted or self._is_saved(sign)

    async def note_copy(self, project: str) -> None:
        """It has had a public file of that project, which the public registry may yet delete."""
        if not self.has_copied(project):
            await self._saver.save([FeedRead(setting_name(self._url, f"copies {project}"))])

    def has_copied(self, project: str) -> bool:
        name = setting_name(self._url, f"copies {project}")
        return bool(self._view().setting(FEED_SETTINGS, name))

    def _is_saved(self, sign: Sign) -> bool:
        return bool(self._view().setting(FEED_SETTINGS, setting_name(self._url, sign)))

    async def run(self) -> None:
        while await self._new.wait():
            self._new.clear()
            unsaved = [it for it in self._lasting if not self._is_saved(it)]
            with suppress(KeelError):
                await self._saver.save([FeedRead(setting_name(self._url, it)) for it in unsaved])
                continue
            self._new.set()
            await asyncio.sleep(RETRY_SECONDS)
