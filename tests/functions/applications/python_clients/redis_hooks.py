from connected_redis import cache, sell  # noqa: F401
from snapshot_restore_py import register_before_snapshot

register_before_snapshot(cache.connection_pool.disconnect)
