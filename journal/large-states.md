# The worst waits beside large and busy states

## The problem

`heavy-state` had main numbers of 52, 74 and 84 ms against a goal of 30, and `busy-rooms` 51 to 77 ms against 40.

## A snapshot was read back

The codec reads a state back and compares it if any value in it was written as displayed text, since a leap second may come back as another time.
The runtime's ids were written that way too. So a room that kept one `SessionId` loaded a second copy of its whole state for each snapshot, and cloned its
standard collections for each patch with a new id. An id now writes its digits as a plain string, which gives the same bytes.

| a snapshot of 960,000 records and one id, three times in turn on a busy machine | CPU time, ms | new memory, MB |
| --- | --- | --- |
| the id is displayed | 249, 246, 336 | 114 |
| it is a string | 48, 52, 78 | 47 |

A state with a `chrono` time still paid that. But each part of a logged state was checked when its patch was written, so the snapshot of one is no longer read back. That of a
real-time actor's unsaved turns still is. With a displayed value in place of the id, the same snapshot went from 179, 183 and 182 ms to 37, 36 and 39, and from 114 MB to 47.
No workload keeps such a time. A patch that sets one is still applied to a clone and compared.
