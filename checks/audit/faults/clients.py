"""Subscribers that stall or vanish, and senders far over capacity."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from audit.faults.stage import Stage
from audit.job import FLOOD, TASKS
from audit.load.bulk import Generator
from audit.load.calls import call
from audit.load.subscriber import Subscriber
from audit.rig.network import BRIDGE, SUBNET
from audit.rig.node import PORT, Node
from audit.rig.sandbox import shell

SUBSCRIBERS = 40
FLOOD_SENDERS = 64
FLOOD_S = 8


def _subscribe_without_reading(node: Node, source: str) -> socket.socket:
    connection = socket.create_connection((node.host.address, PORT), source_address=(source, 0))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    request = f"GET /v1/tasks/bulk_outliers/results?from=0 HTTP/1.1\r\nHost: {node.host.address}\r\n\r\n"
    connection.sendall(request.encode())
    return connection


def slow_subscribers(stage: Stage) -> str:
    node = stage.victim()
    stalled = [_subscribe_without_reading(node, f"{SUBNET}.254") for _ in range(SUBSCRIBERS)]
    slow = Subscriber(stage.clients.urls, stage.nodes.index(node), TASKS["outliers"], stage.recorder, slow=True)
    stage.hold(6, survivable=True)
    slow.stop()
    slow.join()
    for connection in stalled:
        connection.close()
    return f"{SUBSCRIBERS} at {node.id}"


def vanished_subscribers(stage: Stage) -> str:
    """Their address goes away, so the node is never told that they closed."""
    node = stage.victim()
    source = f"{SUBNET}.{stage.random.randrange(200, 250)}"
    shell("ip", "address", "add", f"{source}/32", "dev", BRIDGE)
    connections = [_subscribe_without_reading(node, source) for _ in range(SUBSCRIBERS)]
    shell("ip", "address", "delete", f"{source}/32", "dev", BRIDGE)
    for connection in connections:
        connection.close()
    stage.hold(3, survivable=True)
    return f"{SUBSCRIBERS} at {node.id}"


def overload_http(stage: Stage) -> str:
    """Many senders post 200,000 new readings a request, and ignore Retry-After."""
    rows = "".join(f"SECOND.{ms:03},HOME{plug},1,{ms * plug % 977}\n" for ms in range(1000) for plug in range(200))
    template = f"ts,home,plug,load\n{rows}".encode()
    urls = stage.random.choice([[stage.victim().url], stage.clients.urls])
    end = time.time() + FLOOD_S

    def flood(sender: int) -> int:
        mine, requests = template.replace(b"HOME", b"%d" % (100 + sender)), 0
        while (now := time.time()) < end:
            body = mine.replace(b"SECOND", b"%d" % (now + 3))
            call(urls[sender % len(urls)], f"/v1/streams/{FLOOD}/readings", FLOOD_S, body)
            requests += 1
            time.sleep(0.3)
        return requests

    with ThreadPoolExecutor(FLOOD_SENDERS) as senders:
        requests = sum(senders.map(flood, range(FLOOD_SENDERS)))
    return f"{requests * 200_000:,} readings offered to {len(urls)} nodes"


def overload_binary(stage: Stage) -> str:
    seed = stage.random.randrange(2**31)
    generator = Generator(stage.clients.urls, 1_000_000, FLOOD_S, seed, stage.clients.out / "generate.log")
    generated = generator.finish()
    stage.recorder.add(generated)
    return generated.verdicts
