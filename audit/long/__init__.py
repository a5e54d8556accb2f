"""A second workload, with faults of over a minute and half-alive nodes. See audit/README.md."""
