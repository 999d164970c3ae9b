# Bugs that fault tests found

- **Racing dials superseded the winner.** Under CPU load `every-key.toml` counted thousands of reconnects: two dials said hello to one node, which closed the older just as the client chose it. Now only the first to open says hello. Tests: the two cases on hello in `clients/conformance/connecting.script`.
