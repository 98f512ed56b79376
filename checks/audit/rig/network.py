"""A bridge with no route out, and a namespace on it for each node. The auditor sits on the bridge itself."""

from collections.abc import Iterable

from audit.rig.sandbox import PRIVATE, shell

BRIDGE = "switch"
SUBNET = "10.213.0"
AUDITOR = f"{SUBNET}.254"


def create_bridge() -> None:
    shell("ip", "link", "set", "lo", "up")
    # Left to itself, a bridge changes its hardware address as ports come and go.
    shell("ip", "link", "add", "name", BRIDGE, "address", "02:00:00:00:00:01", "type", "bridge")
    shell("ip", "address", "add", f"{AUDITOR}/24", "dev", BRIDGE)
    shell("ip", "link", "set", BRIDGE, "up")


class Host:
    def __init__(self, number: int) -> None:
        name = f"host{number}"
        self.address = f"{SUBNET}.{number}"
        self.enter = ["nsenter", f"--net={PRIVATE}/netns/{name}"]
        shell("ip", "netns", "add", name)
        shell("ip", "link", "add", "name", name, "type", "veth", "peer", "name", "eth0", "netns", name)
        shell("ip", "link", "set", name, "master", BRIDGE, "up")
        setup = f"address add {self.address}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
        shell(*self.enter, "ip", "-batch", "-", stdin=setup)

    def drop_from(self, addresses: Iterable[str], percent: int = 100) -> None:
        """Dropping on arrival gives the sender no error, as a real cut gives none."""
        share = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rule = f"ip saddr {{ {', '.join(addresses)} }} {share} drop"
        table = f"table ip cuts {{\n chain input {{\n type filter hook input priority 0\n {rule}\n }}\n}}\n"
        shell(*self.enter, "nft", "-f", "-", stdin=table)

    def heal(self) -> None:
        shell(*self.enter, "nft", "flush", "ruleset")
