# A node that was late took in more chat than it counted

**How it showed.** On a loaded machine two tests of [chat in a large room](chat-filled-a-large-room.md) failed about once in five runs: the members' node grew by 100 to 146 MB. Stopping that node
for some tenths of a second, again and again, showed it in two runs of six.

**The cause.** A count of what the allocator held found two things. Neither was in the gateway's credit, whose recent changes were the suspects.

- A late pass reads all that its links have, up to 32 MB. That counted a broadcast by its frame, but its receipts take 1.7 times as much once they are decoded, so it was 56 MB.
- The deliveries of a whole pass went through four lists on their way to the clients' thread. Each doubled as it grew and never shrank, so they came to 30 to 45 MB.

**The fix.** Mail that is put off counts with its receipts. It is boxed, since by reading a flood of small messages would have filled both queues of the intake. The loop carries out the actions of each peer's message before it takes the next.
And commands go to the clients' thread in lists of 256, which are freed one by one. Those of a pass still arrive together.

**The tests.** `a_burst_of_chat_does_not_fill_a_members_node_that_keeps_stalling`. Before, that node grew by 87, 98 and 109 MB, where 100 are allowed, and now by 38 to 45.
`mail_that_is_put_off_counts_by_the_memory_that_it_takes` has the count.

**The cost.** One allocation for each message from a peer, and one for each pass that has something for clients. It was not measured. A starved node puts off fewer large broadcasts, and leaves the rest with their senders.
