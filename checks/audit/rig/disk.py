"""A node's own ext4 file system, on a loop device, so that it can fill, hang and lose unsynced writes."""

import contextlib
import fcntl
import os
import shutil
import struct
from collections.abc import Iterator

from audit.rig.sandbox import PRIVATE, shell

SIZE = "2G"
EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING_JOURNAL = 2


class Disk:
    def __init__(self, name: str) -> None:
        self._image = PRIVATE / f"{name}.image"
        self._root = PRIVATE / name
        self._backup = PRIVATE / f"{name}.backup"
        self._filler = self._root / "filler"
        self.data = self._root / "data"
        self._root.mkdir()
        shell("truncate", "-s", SIZE, self._image)
        shell("mkfs.ext4", "-q", "-m", "0", self._image)
        self._mount()

    def empty(self) -> None:
        shutil.rmtree(self.data)

    def back_up(self) -> None:
        shutil.copytree(self.data, self._backup)

    def restore(self) -> None:
        self.empty()
        shutil.move(self._backup, self.data)

    def fill(self) -> None:
        """Takes whatever space is free now."""
        with self._filler.open("ab") as filler, contextlib.suppress(OSError):
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(self._root).total)

    def make_room(self) -> None:
        self._filler.unlink()

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        try:
            shell("fsfreeze", "--freeze", self._root)
            yield
        finally:
            shell("fsfreeze", "--unfreeze", self._root)

    def cut_power(self) -> None:
        """Nothing more reaches the device, so what was only in the page cache is lost."""
        root = os.open(self._root, os.O_RDONLY)
        try:
            fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_JOURNAL))
        finally:
            os.close(root)

    def restore_power(self) -> None:
        shell("umount", self._root)
        self._mount()

    def _mount(self) -> None:
        shell("mount", "-o", "loop,discard", self._image, self._root)
