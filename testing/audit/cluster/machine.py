"""The command lines of a node and of an etcd member, for one machine or many."""

import json

PEER_PORT, CLIENT_PORT, DOOR_PORT, ADMIN_PORT = 7400, 7443, 7444, 7480
ETCD_CLIENT_PORT, ETCD_PEER_PORT = 7379, 7380


def etcd_urls(addresses):
    return [f"http://{address}:{ETCD_CLIENT_PORT}" for address in addresses]


def node_configuration(name, address, etcd_addresses, data_dir, credentials, snapshots, settings=()):
    """The text of a node's file. `snapshots` is the object store's URL. Each of `settings` is a line of TOML."""
    keys = {
        "name": name,
        "data_dir": str(data_dir),
        "credentials.dir": str(credentials),
        "peers.listen": f"{address}:{PEER_PORT}",
        "clients.listen": f"{address}:{CLIENT_PORT}",
        "admin.listen": f"{address}:{ADMIN_PORT}",
        "directory.etcd": etcd_urls(etcd_addresses),
        "snapshots.url": snapshots,
    }
    return "\n".join([*(f"{key} = {json.dumps(value)}" for key, value in keys.items()), *settings, ""])


def etcd_command(address, etcd_addresses, data_dir):
    members = ",".join(f"{member}=http://{member}:{ETCD_PEER_PORT}" for member in etcd_addresses)
    clients, peers = f"http://{address}:{ETCD_CLIENT_PORT}", f"http://{address}:{ETCD_PEER_PORT}"
    return [
        *("etcd", "--name", address, "--data-dir", str(data_dir), "--initial-cluster", members),
        *("--listen-client-urls", clients, "--advertise-client-urls", clients),
        *("--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers),
        *("--logger", "zap", "--log-level", "warn"),
    ]
