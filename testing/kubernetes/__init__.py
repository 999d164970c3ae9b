"""Runs the Helm chart on the real control plane of Kubernetes. See docs/kubernetes.md."""
