apiVersion: v2
name: decant
description: A game on Decant, with its directory and its way in. See docs/kubernetes.md.
version: 0.1.0
