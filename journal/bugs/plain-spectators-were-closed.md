# Plain clients were closed for being behind with their view

**Found by** the tester of the clients, a model; clients-6.

**How it showed.** Of 40 plain spectators on lines of 10 KB a second, 5 to 11 were closed because they "hardly read".

**Cause.** The gateway confirmed a plain client's views as it queued them, so no window held them back. Each took 256 KiB of the pool of output, and an empty pool closes slow readers.

**Fix.** It confirms them once the driver has written them, so they keep to the libraries' window of 64 KiB. That alone would only have raised the number to about a hundred. So if all that a slow client
has waiting is views, those are set aside in the pool of downloads, of which they may fill half.

**Test.** `plain_spectators_that_hardly_read_are_written_few_views_and_are_not_closed`, in `gateway/tests/grants.rs`.

**What is left.** Beyond 32 MiB of such views at a node, slow readers are closed as before. Some bound must stay.

**Cost.** A plain client on a slow line gets fewer patches. Clients that never read can keep half of the pool of downloads.
