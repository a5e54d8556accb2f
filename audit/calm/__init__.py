"""Promises that neither workload reaches, each tried on a small local cluster. See docs/long-audit.md."""
