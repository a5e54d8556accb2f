"""Promises that no workload reaches, each tried on a small local cluster. See audit/README.md."""
