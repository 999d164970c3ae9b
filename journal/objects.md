# Talking to the object store

**Decision:** the protocol asks for four things (put, get, list and delete), each is tried once, and a marker that the directory names
tells the cluster's store from any other. The `object_store` crate does the IO, with the same TLS provider as the rest.


*Partly superseded. The marker alone proved too little; [one store for each cluster](one-store.md) says what was added.*

## Missing must mean missing

An actor whose object is missing stops, and garbage is found by listing. So a store that is not really there must never look empty. But an
unmounted folder does, and so does an emptied bucket. Worse, the library makes a folder that is gone anew on the next put, on the local disk.

So before the driver says that an object is missing or that a list is empty, it looks for the marker. In a folder it also looks before and
after every put and delete. Without the marker the answer is "unavailable". In a bucket, a request that finds what it wants costs nothing more.

## The marker

| option | why not |
| --- | --- |
| One fixed key with the cluster's identity, which a node writes if it is absent | If each machine has a folder of its own, each writes the marker and is content. |
| The same, and a flag in the directory that it has been written | Nodes that start at once all write it before the flag is set, and each then reads its own. |
| **Each proposes a marker under a random name, and the directory records one** | Chosen. It needs no conditional write in the store. |

A proposer lists the markers after writing its own, so of two clusters that start at once under one prefix, at least one sees the other.
Both may be refused. A cluster whose prefix lies *inside* another's is not noticed.

The protocol is shown nothing of the directory until the marker is read, so it can't join before. A node notes on its disk where it read
the marker, and doesn't need the store for its next start: otherwise an outage would keep crashed nodes down, and their logs with them.

## Deadlines and connections

- Uploads get more time after others were late: [an overloaded store](lab-across-machines.md#what-fifty-machines-found) otherwise stored nothing.
- A request gets 3 s, and a second for each 4 MB. Its wait for a connection counts, or a long queue against a frozen server would take minutes
  to fail. It stops waiting after two thirds of that, so that those which do start have time to finish.
- A delete goes in batches of 100 keys, with 3 s for each. At first it had one deadline, with a millisecond for each key. SeaweedFS deletes
  one key after the other, and on a busy machine it missed the 4.1 s that this gave it for 1,101 keys. A larger allowance for each key would
  have made a large delete wait for minutes on a frozen server.
- Requests of up to 1 MB share 64 connections, and larger ones 16 others. A get whose size is unknown starts among the small, and starts
  again among the large if the answer's header says so.
- An object goes up in one request, not in parts, because a crash would leave parts that no list shows and that are still paid for. The price is
  that a gigabyte gets 271 s against a frozen server. A folder has the same trap in its half-written files, which a node deletes
  at its start if they are an hour old.

## What was tested

One suite runs against a folder and against SeaweedFS 4.48: `cargo test -p decant-e2e --test objects`, and with `-- --ignored` for objects of
1 GiB. HTTPS with a private authority and a key from the environment were tried once by hand. `strace` showed a put to a folder sync the
file, rename it, and sync each folder up to the store's own. Amazon's S3, roles of instances and pods, NFS and a loss of power were not tested.

We had assumed that plain HTTP needs no certificates. The library's client refuses to start on a system without any, such as a slim container, so
the driver now tells it to load none.
