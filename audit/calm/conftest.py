import pytest

from .cluster import Cluster


@pytest.fixture
def up(tmp_path):
    """Starts a cluster with the given settings, and stops it after the test."""
    folder = tmp_path / "cluster"
    cluster = Cluster(folder)
    yield cluster.up
    cluster.down()
