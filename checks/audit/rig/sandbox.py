"""Each run has its own network, mounts and process tree, which the kernel removes however the run ends."""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

UNSHARE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child=SIGTERM"]
TOOLS = {"unshare": "util-linux", "ip": "iproute2", "nft": "nftables", "mkfs.ext4": "e2fsprogs"}
PRIVATE = Path("/run")


def shell(*command: str | Path, stdin: str = "") -> None:
    done = subprocess.run(command, input=stdin, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, command))}: {done.stderr}{done.stdout}")


def faketime_library() -> Path | None:
    return next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def why_unavailable() -> str:
    missing = [package for tool, package in TOOLS.items() if not shutil.which(tool)]
    missing += [] if faketime_library() else ["libfaketime"]
    if missing:
        return f"it needs Linux, with the packages {', '.join(missing)}"
    probe = "truncate -s 8M $0/image && mkfs.ext4 -q $0/image && mount -o loop $0/image $0 && nft add table ip probe"
    with tempfile.TemporaryDirectory() as scratch:
        try:
            shell(*UNSHARE, "sh", "-c", probe, scratch)
        except RuntimeError as refusal:
            return f"namespaces, loop mounts or nftables are not permitted here; they need root ({refusal})"
    return ""


def run_again_inside(*launchers: str) -> int:
    """Runs this program in a sandbox, with `--sandboxed` added, and returns its exit status."""
    if reason := why_unavailable():
        sys.exit(f"The audit cannot run: {reason}")
    for launcher in launchers:
        shell(launcher, "--version")  # A sandbox has no network to build with.
    return subprocess.call([*UNSHARE, *sys.orig_argv, "--sandboxed"])


def enter() -> None:
    """Called inside the sandbox. libfaketime names its files in /dev/shm by process id, which sandboxes reuse."""
    for directory in (PRIVATE, "/dev/shm"):
        shell("mount", "-t", "tmpfs", "tmpfs", directory)
