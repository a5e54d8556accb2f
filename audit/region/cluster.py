"""Three zones of machines with one node each. A zone's NATS machine also has its node of Garage."""

from pathlib import Path

from ..cluster import RETRY_S, LocalCluster
from ..garage import Garage

ROLES = {"etcd": 3, "nats": 3, "control": 2, "placement": 3, "frontend": 3, "dispatcher": 2, "worker": 3}
NODES = [f"{role}-{number}" for role, count in ROLES.items() for number in range(count)]
ZONES = range(3)


def zone_of(node: str) -> int:
    return int(node.rsplit("-", 1)[1])


class Region(LocalCluster):
    # Not a private address. A worker without an owner kills sandboxes that are connected to one, which would hide a missing fence.
    ROUTER = "203.0.113.80"
    ADDRESSES = {node: f"10.9.0.{number}" for number, node in enumerate(NODES, 1)}

    def __init__(self, folder: Path, cores: list[int]) -> None:
        garage = Garage(folder / "garage", [self.ADDRESSES[f"nats-{zone}"] for zone in ZONES])
        super().__init__(folder / "cluster", cores, garage)

    def description(self) -> str:
        machines = "".join(
            f'[[machine]]\nname = "m-{node}"\naddress = "{address}"\nnodes = ["{node}"]\nzone = "z{zone_of(node)}"\n'
            for node, address in self.ADDRESSES.items()
        )
        return f'region = "audit-1"\npartitions = 2\n[settings]\nfrontend_requires_tls = false\nevent_retry_ms = {RETRY_S * 1000}\n{machines}'

    def create_tenant(self, name: str, limit: int) -> dict[str, str]:
        return dict(self.operate("tenant", "create", name, "--concurrency", limit, "--json"))

    def plug_in(self, node: str) -> None:
        super().plug_in(node)
        (self.folder / f"m-{node}.net").symlink_to(f"/proc/{self.namespaces[-1].pid}/ns/net")
        if node.startswith("nats"):
            self.garage.enter[zone_of(node)] = list(map(str, self.running[node].enter))

    def via(self, program: str) -> str:
        """What `upgrade apply` runs in place of ssh."""
        enter = f"{' '.join(self.on_its_cores)} nsenter --net={self.folder}/{{machine}}.net"
        return f"{enter} env LANTERNFISH_DIR={self.folder}/machines/{{machine}} {program}"
