"""What each job needs. The scheduler uses this for the order and to decide what fits, never for a verdict."""
import re
from dataclasses import dataclass
from pathlib import Path

from .project import TEST_ANNOTATION, TestClass

RECORDED = Path(__file__).with_name("costs.tsv")
HEADER = "# Job, seconds, average cores, peak GiB. Written by `tools/test --record`.\n"
DEFAULT_NODES = 4


@dataclass(frozen=True)
class Cost:
    seconds: float
    cores: float
    memory_gib: float

    def __str__(self) -> str:
        return f"{self.seconds:.0f} s, {self.cores:.1f} cores, {self.memory_gib:.1f} GiB"


def estimate(test: TestClass) -> Cost:
    """For a class that was never measured. A system test's cost grows with its methods and its pool."""
    if not test.is_system_test:
        return Cost(10, 2, 1)
    source = test.source.read_text(encoding="utf-8")
    methods = len(TEST_ANNOTATION.findall(source))
    pools = re.findall(r'"--nodes",[^;)]*?"(\d+),(\d+),(\d+)"', source)
    nodes = max((sum(map(int, pool)) for pool in pools), default=DEFAULT_NODES)
    return Cost(100 + 20 * methods + 10 * nodes, 2 + nodes / 8, 2.5 + 1.1 * nodes)


def read(file: Path) -> dict[str, Cost]:
    rows = (line.split("\t") for line in file.read_text().splitlines() if line and not line.startswith("#"))
    return {name: Cost(*map(float, figures)) for name, *figures in rows}


def write(file: Path, costs: dict[str, Cost]) -> None:
    rows = (f"{name}\t{cost.seconds:.0f}\t{cost.cores:.1f}\t{cost.memory_gib:.1f}\n" for name, cost in sorted(costs.items()))
    file.write_text(HEADER + "".join(rows))
