"""A node's figures, as Prometheus reads them."""

import shutil

from prometheus_client import CollectorRegistry, Gauge, generate_latest

from keelmirror.node import metrics
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.wire.messages import Status


def figures(catalog: SignedCatalog, status: Status) -> bytes:
    gauges, disk = CollectorRegistry(), shutil.disk_usage(catalog.config.dir)
    age = max(0, catalog.now() - status.dated / 1000) if status.dated else float("nan")
    for name, text, value in (
        ("serving", "1 once the node has caught up", status.serving),
        ("leader", "1 on the replica that leads", status.state == "leader"),
        ("catalog_version", "The version of this node's catalog", status.version),
        ("beat_index", "The index of the newest beat", status.index),
        ("beat_timestamp_seconds", "The date of the newest beat", status.dated / 1000),
        ("beat_age_seconds", "The age of the newest beat", age),
        ("root_expiry_timestamp_seconds", "When the root expires", status.root_expires / 1000),
        ("max_age_seconds", "The bound on a revocation", catalog.config.max_age),
        (
            "certificate_expiry_timestamp_seconds",
            "When this node's TLS certificate expires, or 0",
            status.certificate_expires / 1000,
        ),
        ("warnings", "How many warnings `keel status` shows", len(status.warnings)),
        ("store_backlog", "Blobs with work left in the object stores", status.store_backlog),
        ("disk_size_bytes", "Of the file system that has its data folder", disk.total),
        ("disk_free_bytes", "What is left of that", disk.free),
    ):
        Gauge(f"keel_{name}", text, registry=gauges).set(value)
    text = "1 if an object store works for this replica"
    stores = Gauge("keel_store_up", text, ["store"], registry=gauges)
    for name, usable in status.stores.items():
        stores.labels(name).set(usable)
    # A mirror's cache is meant to fill its disk, so only replicas have these.
    places = {"disk": (disk.free, disk.total)} if status.role == "authority" else {}
    places |= {f"store {name}": sizes for name, sizes in status.store_space.items()}
    for at, (name, text) in enumerate((("free", "What is left"), ("size", "All the space"))):
        text += " of a place that keeps the origin bytes"
        space = Gauge(f"keel_space_{name}_bytes", text, ["place"], registry=gauges)
        for place, sizes in places.items():
            space.labels(place).set(sizes[at])
    gauges.register(metrics.Metrics())
    # With workers, the process's own figures would be of whichever was asked.
    return generate_latest(gauges) + (b"" if metrics.is_shared() else generate_latest())
